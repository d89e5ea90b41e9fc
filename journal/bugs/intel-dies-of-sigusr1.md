# SIGUSR1 ended a job under Intel MPI

**Symptom.** A rank got SIGUSR1, as from Slurm's `--signal`, and its next MPI call failed or aborted. No move was involved.

**Cause.** Intel MPI takes that signal for news of a dead process, and asks PMI for `PMI_dead_processes`. Its own launcher has that
key, and ferry's store had not.

**Fix.** The store has the key, with no process in it.

**Cost.** None.

**Test.** `mpi/intel-dies-of-sigusr1`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
