# Sends with freed requests piled up while their receiver was frozen

**Symptom.** `MPI_Isend` and `MPI_Request_free` took 2.7 GB in a freeze of 9 s under Open MPI 5, and grew without bound under the others too.

**Cause.** A channel queued any number of sends, and MPI keeps a request for each, or even a copy.

**Fix.** A rank counts 2 KiB and the data for each open send. Beyond 64 MiB, a send to a peer that has no link and has frames waiting waits for the link.

**Cost.** Beyond that bound `MPI_Isend` does not return until the peer runs again.

**Test.** `mpi/isends-pile-up-in-freeze`.

**Found by.** The reviews of 0432b01.
