# A signal that came in a freeze went to any thread

**Symptom.** An alarm did not end the main thread's wait, in 2 or 3 of 30 moves. A Python script with no thread of its own was hit too.

**Cause.** Linux prefers the main thread only when it chooses whom to wake. After a freeze all threads look at the shared queue, and the first takes the signal.

**Fix.** The main thread is stopped last. It is let go first, and the others follow once it has taken what it does not block.

Each other thread still looks at the queue once as it leaves its stop. So it can take a signal that comes in those microseconds, as can any thread that changes its mask without ferry. No way was found to detach a thread without that look.

**Cost.** With a signal pending, the other threads wait until the main one has had a CPU.

**Test.** `state/alarm-goes-to-worker`.

**Found by.** An independent tester (a model).

## What is left

The test failed once in `make test`, with one alarm in 30 moves. On a busy machine the other threads can wait for a CPU until the next alarm, 30 ms later, and so the microseconds above become milliseconds.
That this was the cause is inferred. The test passed 42 more runs at loads of 100 to 200, ten of them with the workers or the main thread at nice 19, which we had expected to provoke it.
But with a timer of 1 ms, workers took 6, 11, 12 and 14 alarms in four runs of 30 moves.

So the fault is not wholly fixed, and the open case `state/quick-alarm-goes-to-worker` shows the rest. The older test now counts an alarm only if every worker has run since the last freeze, so it still judges each alarm that expires in a freeze.
With the wait for the main thread taken out of `Tracee::let_go`, it fails 4 of 4 runs, with 2 to 4 alarms each.

One remedy has not been tried. A tracer that ends detaches its running threads without a further look at the queue. So each thread could leave its stop while it is still traced, and the tracer could put back any signal that it takes.
But a tracer outlives the release, to reap the process and to serve the gate, and its end is what kills a half-built rank. Every move would depend on that change.
