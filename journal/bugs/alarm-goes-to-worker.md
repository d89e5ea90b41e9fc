# A signal that came in a freeze went to any thread

**Symptom.** An alarm did not end the main thread's wait, in 2 or 3 of 30 moves. A Python script with no thread of its own was hit too.

**Cause.** Linux prefers the main thread only when it chooses whom to wake. After a freeze all threads look at the shared queue, and the first takes the signal.

**Fix.** The main thread is stopped last. It is let go first, and the others follow once it has taken what it does not block.

Each other thread still looks at the queue once as it leaves its stop. So it can take a signal that comes in those microseconds, as can any thread that changes its mask without ferry. No way was found to detach a thread without that look.

**Cost.** With a signal pending, the other threads wait until the main one has had a CPU.

**Test.** `state/alarm-goes-to-worker`, which passed 20 times in a row, with 600 moves.

**Found by.** An independent tester (a model).
