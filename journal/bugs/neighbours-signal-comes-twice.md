# A neighbour's signal came twice during a move between stand-in nodes

**Symptom.** Two ranks sent each other 1,000 real-time signals a second through 20 moves. 13 to 19 came twice. With that mended, one `kill` failed in two runs of eight.

**Cause.** The [new lookup](../pids-of-a-node.md) signalled both copies of a moving rank. And a move between the library's two looks at its pid namespace made it take the namespace for the program's own, so that it did not ask.

**Fix.** Only the copy that will run gets the signal, except while the new one is built and not yet released. The looks are repeated after a move.
That is not all of it: in 20 runs, so 400 moves, no `kill` failed, but one signal still came twice. In that last window the service cannot know whether the move will commit, and to choose one copy could lose the signal.

**Cost.** None.

**Test.** `apps/neighbours-signal-comes-twice`, which may fail.

**Found by.** An independent tester (a model).
