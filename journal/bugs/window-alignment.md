# MPI_Win_allocate ignored mpi_minimum_memory_alignment

**Symptom.** A window that was to start on a page started 256 bytes into one.

**Cause.** ferry's header came first in the memory, and the hint was not read.

**Fix.** A gap before the header gives the alignment that is asked for.

**Cost.** With an alignment above 4096 the window is not lent, so every access is a message.

**Test.** `mpi/window-alignment`.

**Found by.** The reviews of 0432b01.
