# A launcher that was cut off said "the job goes on", and killed it

**Symptom.** After a node timeout without contact, as in `scontrol suspend` under `salloc`, the launcher ended `ferry watch` and killed `srun`. Its
exit alone ended the allocation.

**Cause.** `follow` cleaned up as after the job's end, and a launcher always gave up after the node timeout.

**Fix.** A launcher that has lost touch leaves its children alone. Under Slurm it does not give up while `squeue` lists the job's step, or the
controller is out of reach too. It keeps its place in the output, so no line is repeated. The watch asks `squeue` too before it gives
up.

**Cost.** If every node with ranks dies under Slurm, the launcher exits only when the step has gone. The step's name now has the job's id.
Outside Slurm, the watch of a job whose nodes have all lost power stays for an hour.

**Test.** `control/launcher-cut-off-kills-srun`, `control/launcher-cut-off-ends-watch`, `control/suspended-under-salloc`.
`control/launcher-outwaits-no-dead-step` shows that the wait ends.

**Found by.** The reviews of 0432b01.
