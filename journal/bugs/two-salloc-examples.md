# A second start of `ocean-salloc` took the first job's output

**Symptom.** The second script never ran its program, printed the first job's last lines, and exited with 0.

**Cause.** The example named every job `ocean`. The second launch was refused, and its loop attached to the first job.

**Fix.** The name ends in the allocation's id.

**Cost.** None.

**Test.** `control/two-salloc-examples`.

**Found by.** A tester of the operator's commands.
