# One lost answer of Slurm's ends a script

**Symptom.** A controller that stalled for 25 s failed a job with 125 before its first line. With commands that each failed once, a launch lost the site's MUNGE socket, and the job was cancelled. A script of four nodes made 3.2 calls a second even once its members took turns, where Slurm's rate limit allows 2. That `SBATCH_WAIT` would hold up a request, and that a late shrink would count as refused, was only read in the code.

**Cause.** Each caller had its own rule, and most took the first answer as final. A shrink that had timed out counted as refused. Requests inherited the user's defaults, and a question of `ferry watch` had no deadline.

**Fix.** Every command passes `slurm::command()`, which has a deadline and drops those defaults. `patiently()` is the one rule for repeats: five tries, each once the controller answers another question, for which it waits five minutes. So no text of an error is read. After a failed shrink or request, the queue says what has happened. Members take turns in asking, and the nodes' states are asked for less often. A member that is `STOPPED` or `SIGNALING` keeps its node.

**Cost.** A true refusal takes 5 s. Members end up to 3 s after their script, and a DRAIN between two runs is seen within 10 s. Two scripts of one user still pass the default limit.

**Tests.** `tests/system/test_sbatch_controller.py`, `clients/slow-controller-fails-new-script` and `Roster.AMemberThatIsStoppedOrSignalledKeepsItsNode`.

**Found by.** Two reviewers and an independent tester (models).

**Still open.** If the controller of Slurm 22.05 restarts just before the shrink, it refuses the next step with "Memory required by task is not available". A plain job with a step across a restart does not show that. `--mem=0` for the step that sweeps the requests was tried, and did not help.
