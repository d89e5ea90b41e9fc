# MPI_Iprobe slept on a shared core

**Symptom.** Under MPICH and Intel MPI, three ranks on one core made a few hundred probes in 5 s. Natively 20,000 take 0.05 s.

**Cause.** ferry learned of a test only when it had returned, and forgot that at the end of the next round of polls. Among threads that
take turns a round is one poll, and these libraries poll twice in a probe.

**Fix.** The wrappers also mark the call's start, and no poll within it sleeps. `MPI_Parrived` is wrapped too.
`MPI_Request_get_status_all`, `_any` and `_some` [came later](get-status-sleeps.md).

**Cost.** None measured.

**Test.** `mpi/iprobe-sleeps`.

**Found by.** The reviews of 0432b01.
