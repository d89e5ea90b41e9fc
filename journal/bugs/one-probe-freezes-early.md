# One short probe made a node freeze ahead of the others

**Symptom.** Among 100 notices, one node put its copy at 56 s where it took under 3. It froze at once, and the job stalled twice. Another warned that 2 MB would take 160 s.

**Cause.** A probe measures for 150 ms, and a few lost packets make it many times too slow. Only the late signal asked for a second opinion.

**Fix.** A probe that leaves no time to wait for other nodes is repeated, and the better rate counts. That is left out if it would take more than 3% of the notice, or if the copy fits only just.

**Cost.** A drain that is truly late begins up to half a second later. Two bad probes in a row still mislead it. No storm on separate machines has run with this.

**Test.** `Drain.RepeatsOnlyAProbeThatWouldMakeItFreezeEarly`.

**Found by.** A run on 205 machines, and an independent tester (a model).
