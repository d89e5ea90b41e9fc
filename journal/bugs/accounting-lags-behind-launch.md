# A launch in a job's first seconds did not see `--no-kill`

**Symptom.** At a site with accounting, a script with `#SBATCH --no-kill` was told that "no node may lose power". Every drain of that run then exited with 1.
It happened to three of four scripts that launched at once, and never to a script's second launch.

**Cause.** ferry reads the job's command line from `sacct`. The controller of Slurm 22.05 sends new jobs to slurmdbd only every 5 s, or when they start a step. Until then `sacct` succeeds and prints nothing, which ferry took for its answer.

**Fix.** While the answer is empty, ferry asks again, until the job is 10 s old. An older job asks twice, so a slurmdbd that lags for hours costs each launch only half a second. Without accounting `sacct` fails, and nothing waits.

**Cost.** The first launch of a job can begin up to 5 s later. `--assume-no-kill` asks nothing.

**Test.** `test_with_no_kill_only_the_node_of_the_script_must_stay_on`, whose `sacct` first prints nothing. The tests had missed it because they imitated `sacct`, or used `salloc`.

**Found by.** A reader (a model) who followed the manual at a site with slurmdbd.
