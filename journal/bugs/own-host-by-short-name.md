# The own host is reached by ssh under its short name

**Symptom.** A script on `head.cluster` lifted its stack limit, and its host file said `head`. The ranks there died of SIGSEGV, and had the login's umask.

**Cause.** ferry started an agent itself only for the exact host name. `mpirun` and Hydra know their host by any name.

**Fix.** The name without its domain counts too. So does the only node whose name resolves to an address of this host (`launchers/own-host-by-address`).

**Cost.** None.

**Test.** `control/own-host-by-short-name-loses-limits`.

**Found by.** An independent tester (a model).
