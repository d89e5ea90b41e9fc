# A rank that waited for a slow peer took in all that a third would send

**Symptom.** Its memory grew by a quarter every 250 ms.

**Cause.** A rank could not tell such a wait from one that only [a relief](../flow-control.md) can end.

**Fix.** A rank that withholds credit asks those that it waits for: the sources of its receives and probes, the receivers of its open sends, and the rank that it awaits on a board. They ask on.
One that lacks credit answers, and so does one that cannot tell whom it waits for. A rank that computes stays silent, and then the bound rises by only 1 MiB a second.

**Still open.** That is no fixed bound. With one, a job would hang if the slow rank waits for the sender outside MPI, as for a file.
The quick rise stays where a wait names no source, and under Open MPI 5, which shows ferry no receive.

**Cost.** Two empty messages in each interval along such waits. A program whose slow rank does wait for the sender outside MPI needs a second for each MiB beyond 32.

**Test.** `mpi/flood-beside-slow-peer` and `mpi/flood-beside-distant-slow-rank`. `mpi/flood-under-open-mpi-5` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
