# A move waited for a slow twin to catch up, and so froze the rank for longer

**Symptom.** Under load, `mpi/twin-waits-for-file-request` failed once: a move by `--method replay` sent 5.0 MB in place of 3.4, and froze the rank for 8.4 s. With four such jobs on two CPUs, 30 of 80 moves froze it for over 5 s, and one for 17.9 s.

**Cause.** The first guess, a twin that spins or hangs, was wrong: no move had a `twin_failure`. The twin ran at about a quarter of its rank's speed, probably because each `aio_write` waits twice for the supervisor's thread while the main thread polls. If it began over 40 ms behind, the planner gave it a whole window of 2 s to catch up. Its lag grew to about 1.7 s, and a forced replay waits in the freeze until the twin has played all of that.

**Fix.** The planner stops waiting as soon as the lag is more than twice what it was when the window began, plus one tick of the drain. With four jobs on the same CPUs, none of 79 moves then took 5 s, and the longest took 3.6 s. The machine's other load was not the same in the two runs.

A forced replay still waits for a slow twin, so enough load can still make the case fail. Giving the twin up would end that. It was not tried, because `--method replay` asks for the twin whatever it costs.

**Cost.** A twin that is held up once, early on, is not given the time to become level again before the freeze.

**Test.** `Planner.FreezesBeforeASlowTwinHasFallenFarBehind`.

**Found by.** A run of all the tests under load.
