# MPI_Isend of short messages waited for a receiver that was not in MPI

**Symptom.** Under MPICH and Intel MPI, a rank began 120 MB of short sends and then made a file. Its peer waited for the file before it received.
Both hung. Under their own `mpiexec` they end.

**Cause.** These libraries inject a message of up to the provider's `inject_size`, and repeat that until it is taken, even in `MPI_Isend`.
The provider takes none while the copies for that peer are at their bound.

**Fix.** The provider offers no injects, and MPICH is told not to inject empty messages either. A short send is still copied at once if there is room, and otherwise ends later.

Each such send now has a completion, which brought two more bugs. A rank that only sends and frees would never read them, so the provider declines a
send while 1,024 wait, and the library reads them. A rank that sends before each test would read nothing else, so every 64th read polls too.

**Cost.** The sender's time for each of a stream of 8-byte messages, in µs, as the median of 5 runs on a busy machine. The time of a round trip did not change beyond the noise.

| Within a node / across nodes | Before | After |
|---|---|---|
| MPICH, `MPI_Send` | 0.07 / 0.14 | 0.38 / 0.46 |
| MPICH, `MPI_Isend` | 0.08 / 0.46 | 0.16 / 0.74 |
| Intel MPI, `MPI_Send` | 0.06 / 0.12 | 0.15 / 0.21 |
| Intel MPI, `MPI_Isend` | 0.07 / 0.44 | 0.12 / 0.50 |

Short sends with freed requests can pile up in a rank that outruns its receiver, as longer ones can.

**Test.** `test_isend_of_short_messages_never_waits_for_their_receiver`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
