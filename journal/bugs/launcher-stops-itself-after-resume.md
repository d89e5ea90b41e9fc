# After Slurm's resume, the launcher stopped itself and the ranks for ever

**Symptom.** A batch job hung until its time limit after `scontrol suspend` and `resume`, with no move: in 1 of 7 rounds, and 4 of 7 on busy cores. `mpirun` survived 7 of 7.

**Cause.** Slurm sends SIGTSTP, and SIGSTOP two seconds later. The launcher was then still waiting for its agents to confirm the first. At the resume its timer could run before its handler of SIGCONT, and it raised SIGSTOP.

**Fix.** On SIGTSTP the launcher keeps a blocked stop signal pending. The kernel drops that as it sends SIGCONT, and the launcher stops only if it is still there. Unblocking it would be atomic, but the kernel ignores such a signal in an orphaned process group, as of a batch script. So a SIGSTOP between two adjacent system calls can still do the harm.

**Cost.** None.

**Test.** `control/launcher-stops-itself-after-resume`.

**Found by.** An independent tester (a model).
