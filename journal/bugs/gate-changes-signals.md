# Behind the gate, signals merged, went astray or hung the job

**Symptom.** Three signals a second apart reached a computing rank as two. Under Open MPI, some ran their handler in the MPI's helper thread. Under MPICH, a handler that wrote a file between two waves hung the job.

**Cause.** A handler that interrupts ferry's library and is then held keeps the library's lock, and the rank cannot flush. The gate could not see that lock. So it blocked every signal that came between two system calls, until the thread's next call.
That can be a whole time step, in which the kernel merges a second signal or chooses another thread. And the next call could be the library's own `close`, under the very lock.

**Fix.** Each thread counts the library's locks that it has, in a word that the gate can read. A signal for a thread without one runs at once. Otherwise the gate keeps it, and the thread makes a system call as it leaves its last lock. The gate then sends the signals to that thread, one at a time.

| Option | Verdict |
|---|---|
| Read the engine's lock itself | It does not say which thread has it, so the gate would need a timer and repeated samples |
| Step the thread until the lock is free | `rep movsb` takes a step for each byte of a message |
| Run no handler behind the gate, and end the waves | It covers the locks of `malloc` too. But the signals would have to travel with the rank, and a timer's would pile up |
| **A count for each thread** | Chosen. Two accesses to thread-local memory for each lock |

The first three were only reasoned.

**Cost.** None can be measured. In three alternating runs of three trials each, a message of 8 bytes within a node took 0.25 to 0.58 µs at e99951c8, and 0.25 to 0.52 µs at fd07d9e3. The medians were 0.484 and 0.482 µs.

**Tests.** `waves/two-signals-become-one`, `waves/handler-writes-file-between-waves`, `test_a_signal_waits_until_its_thread_has_left_the_librarys_lock`, and `ClosedGate.RunsEachHandlerAtOnce`. The last replaces a test that demanded the old delay.

**Found by.** An independent tester (a model).

## What is left

A handler that interrupts `malloc` and is then held keeps that arena's lock. The service thread has an arena of its own, but may free a block of the other. Only a heap of the library's own for everything in a flush would exclude that. No trial has shown it.
