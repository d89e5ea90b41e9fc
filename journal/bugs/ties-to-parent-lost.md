# A child lost its parent thread, and its report of `SIGCONT`

**Symptom.** `PR_SET_PDEATHSIG` did not fire when the thread that had started the child ended. `waitpid` with `WCONTINUED` found nothing.

**Cause.** The main thread started every child anew, and a new child has never been continued.

**Fix.** The parent thread of such a child is made early, and starts it. A child whose parent can still ask is stopped and continued once.
The MPI program and its wrappers exist before the freeze, and at first refused the move in that case. Now the manifest names their parent threads, with or without `PR_SET_PDEATHSIG`, which only a stop shows.

**Cost.** One more call for each child. A move is repeated if such a thread of a wrapper ends during it.

**Test.** `state/child-outlives-its-thread`, `state/program-ends-with-wrappers-thread` and `test_state_survives[unlisted_state]`.

**Found by.** An independent tester (a model).
