# Small differences from the launchers

**Symptom.** These were seen by hand, beside each launcher.

| Line or event | The launcher | ferry |
|---|---|---|
| `-env A 1 -configfile F` | Hydra gives it to the first line | To all lines |
| `-x` or `--wdir` before `--app` | Open MPI 4 ignores them | Applies them |
| Two `-x A=` or two `-n` | Open MPI 5 takes the first | The last |
| `srun -w n2,n1` | Rank 0 is on n1 | On n2 |
| `OMPI_APP_CTX_NUM_PROCS`, `OMPI_FIRST_RANKS`, `OMPI_NUM_APP_CTX`, `OMPI_WORLD_SIZE`, `PMI_HOSTNAME`, `SLURM_TASK_PID` | Sets its own | Sets none |
| A rank runs `nohup post >log 2>&1 &` | All four let it finish | Kills it after 5 s, with status 0 |
| The reader of the output goes | Open MPI 4's job runs on for ten more writes | Ends the job with 141 |
| The time of `srun -t` is over | A checkpoint of 6 s finishes | Kills it |
| The job is stopped | `mpirun` has the lines that Perl or a C program without MPI has printed | They are lost |
| SIGQUIT | Hydra passes it on | The launcher dies |

**Cause.** ferry has one rule for each, whichever launcher it follows. A rank's output is a pipe, where `mpirun` gives it a terminal.

**Fix.** The job's spec has [the launcher's rules](../launchers-rules.md), and a line is read with its launcher known. Under Open MPI's rules a redirected background command is still killed, but the status is 125, and `--leftovers wait` lets it finish.

**Cost.** None.

**Test.** The group `launchers`.

**Found by.** An independent tester (a model).
