# A log disk that was full for a moment lost all later output

**Symptom.** The disk of the launcher's output was full for 3 s. Under Slurm the log ended there, and the batch job never ended. Elsewhere `ferry run` exited with 125, and the script went on while the ranks ran.

**Cause.** The launcher left at the first error of a write. Under Slurm it then held the allocation for agents that waited for a launcher.

**Fix.** After `ENOSPC` or `EDQUOT` on a regular file, the launcher says so and tries again from the byte that did not fit. It does that for the node timeout, or for 5 s once the job
has been told to stop. Then it leaves as before. In a batch job, where that would end the job or hang it, it stays and drops what does not fit, as `mpirun` does from the start. A status of 0 then becomes 125.

**Cost.** Ranks that print much wait for the disk. In a batch job, output that meets a disk which stays full is lost. Grid Engine's jobs are not recognised as batch jobs. A file server that reports a full disk only after the write has returned still loses that write.

**Test.** `control/brief-full-disk-loses-later-output`, `control/brief-full-disk-ends-launcher`, `control/full-disk-keeps-every-byte`, `control/disk-stays-full`.

**Found by.** An independent tester (a model).

## Why the rest is a limit

A job can print without bound, and every place that could keep its output is bounded. So if the disk stays full, ferry can only hold the ranks back for ever, stop them, or drop output.
In a batch job the first two cost the job's result at its time limit, where `mpirun` would have dropped the output and finished. Nor can the output wait for `ferry attach`, since the agents end with the allocation.
So ferry drops what does not fit after the node timeout, says so, and does not exit with 0. `control/disk-stays-full` asserts that.
A second reader (a model) has checked this proof against the launcher's code and the case, and found no gap.
