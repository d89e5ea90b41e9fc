# A plugin's calls were bound away from the program's own stub of MPI

**Symptom.** With no move, a serial tool printed a wrong result and exited with 0. It and its plugin each had a copy of one stub.

**Cause.** ferry [bound the plugin's calls to the plugin's copy](stub-frees-communicator.md), although the loader finds the program's first.

**Fix.** A call is bound to a private stub only if it would otherwise reach ferry's wrapper.

**Cost.** None.

**Test.** `mpi/plugin-shares-programs-stub`.

**Found by.** A tester of recent fixes.
