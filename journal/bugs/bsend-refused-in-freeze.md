# A drain made MPI_Bsend fail

**Symptom.** A stream of buffered sends to a frozen rank aborted the job with `MPI_ERR_BUFFER`: after 4 s, or after 60 s under Open MPI 4.

**Cause.** A message keeps its room until it is acknowledged. Three libraries got a larger buffer, which only put the failure off. Open MPI 4's wait had a deadline.

**Fix.** Under Open MPI 4 the wait has no deadline. Under the others ferry packs the message itself and starts a standard send, and waits while its copies
take more than twice the attached size and 16 MiB. A failed call cannot be repeated instead: it has already invoked the error handler.

**Cost.** An erroneous program whose buffer is too small for its unreceived messages waits, where it would fail. `MPI_Start`, `MPI_Startall` and
`MPI_Request_free` are wrapped. With `MPI_BUFFER_AUTOMATIC` the library still keeps the copies.

**Test.** `mpi/bsend-refused-in-freeze`, `mpi/bsend-refused-in-long-freeze`, `mpi/bsend-behind-distant-freeze`, and the corner `bsend_requests`.

**Found by.** The reviews of 0432b01.
