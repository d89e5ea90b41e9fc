# Readers that polled under shared locks kept the writer out for ever

**Symptom.** Thirty ranks polled a flag with lock, get and unlock. The rank that was to set it got no lock in 20 s.

**Cause.** Shared locks always passed an exclusive one that waited. A strict queue would deadlock instead, if a holder waits for another reader.

**Fix.** While a writer waits, the owner turns new readers away for 20 ms, lets them pass for 20, turns them away for 40, and so on, doubling.
One of these turns is long enough for the holders to leave, and a reader that a holder waits for gets through in the next.

**Cost.** Readers wait for a writer, and go by orders while it is in the queue. The answer to a request for a lock has one byte.

**Test.** `mpi/readers-starve-writer`, and `test_locks_exclude_and_end_in_any_order`.

**Found by.** The reviews of 0432b01.
