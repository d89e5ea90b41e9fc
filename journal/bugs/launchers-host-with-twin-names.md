# The launcher's host might lose power if the hosts' names differed only after a dot

**Symptom.** With the hosts `mpi.a`, `mpi.b` and `mpi.c`, and `ferry run` on the first, its drain said "may lose power".

**Cause.** Names were compared without their domains, so every node seemed to be this host. Such nodes count as stand-ins, and none is marked.

**Fix.** If every node matches, only the addresses decide.

**Cost.** None.

**Test.** `control/launchers-host-with-twin-names`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
