# A silent agent of another job delayed a drain beyond its `--timeout`

**Symptom.** `ferry drain --timeout 1` took 30 s, when the agents of another job on the node were stopped.

**Cause.** The questions to other jobs had only their own limits, of 10 s each.

**Fix.** They end at the command's limit, which is 5 s after `--timeout`. The other job's agent on the node gets half of the time that is left, and that job's other agents get the rest.
If none answers, the node must stay on, as before.

**Cost.** With a short `--timeout`, a job that is slow to answer keeps the node on. The questions get 2.5 s even if the drain has used up the time.

**Test.** `control/drain-beside-silent-job`.

**Found by.** The fixer of [the drain beside another job](drain-beside-needy-job.md), by reading.
