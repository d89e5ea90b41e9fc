# The audit blamed ferry for a race in its own reference

**Symptom.** `tests/promises/run --seed 95062 exodus` once reported another digest than `mpirun`'s (P2 and P129), although every message had arrived once and in order (P1).
35 scenarios can draw the feature `threads`, and 22 of the short form do, so `make test` could raise this alarm on a busy machine.

**Cause.** The reference runs the same load under Open MPI 4's own `mpirun`, where [`MPI_Waitany` beside another thread](waitany-beside-thread.md) can give the last index again, with an empty status.
ferry guards against that, and the reference did not. It ended with 0 and a wrong digest, and nothing checked its messages.
The first guess was a fault in a move. These runs ruled that out; "busy" means beside a program that takes each CPU away for some microseconds at a time.

| The load with that seed | Wrong runs |
|---|---|
| Plain `mpirun`, not busy | 0 of 25 |
| Plain `mpirun`, busy, with no ferry at all | 5 of 12, all with status 0 |
| The same without the second thread | 0 of 4 |
| The same with the fix | 0 of 16 |
| ferry, Open MPI 4, busy | 0 of 4 |

The original record was not at hand. A wrong reference that was put into a sound record gave the same three verdicts, so this is a match of symptoms.

**Fix.** The reference takes its two lanes one after the other, which gives the same digest. The job under ferry keeps both threads.
The checker also holds the reference's sent and received messages against each other. A difference is a failure of the recorder: the run exits with 2, and keeps the record.
Nothing else in that record is judged, since most promises are measured against the reference.

**Cost.** One more pass over the reference's logs.

**Test.** `test_audit_reference.py`. The race itself needs a busy machine, and has no test.
A second reader (a model) has checked the change: the job under ferry keeps both threads, and a wrong reference still fails the run.

**Found by.** A stress test of the audit (a model).
