# A neighbour's signal came twice during a move between stand-in nodes

**Symptom.** Two ranks sent each other 1,000 real-time signals a second through 20 moves. 13 to 19 came twice. With that mended, one `kill` failed in two runs of eight.

**Cause.** The [new lookup](../pids-of-a-node.md) signalled both copies of a moving rank. And a move between the library's two looks at its pid namespace made it take the namespace for the program's own, so that it did not ask.

**Fix.** One copy gets each signal: the old one until the new one is released. The source hides its copy from the neighbours before it reads that copy's signals for the last time,
and waits for senders that have already found it. If only an unreleased copy is left, the sender waits for the release, for up to 2 s. The library repeats its looks after a move.

A first fix still signalled both copies while the new one was built but not released, and let the move drop the repeat. One signal in 400 moves came twice.

**Cost.** A `kill` can wait for a release.

**Test.** `apps/neighbours-signal-comes-twice`.

**Found by.** An independent tester (a model).
