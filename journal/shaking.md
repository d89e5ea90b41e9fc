# Shaking tests apart from the gate

## The problem

Four of six submissions failed `make test`, each through another rare failure. Of [35 traced causes](racy-tests.md), 14 were faults of ferry, so a calmer gate only hides them.
The failing test was nearly always a new one. A whole run takes over half an hour and gives each test one try, so it is a poor way to find such a failure.

## Options

| Option | Verdict |
|---|---|
| Repeat the whole run | To show that 19 runs in 20 pass takes 59 clean runs |
| Repeat a test on a quiet machine | One test that had failed twice then passed 138 runs |
| **Four copies of a test on two CPUs** | Chosen. Three rare failures had shown in 7 of 12, 6 of 20 and 2 of 16 such runs |
| **Seeded delays at the hold points** | Chosen too. They give the orders of a starved agent without its load, and the same seed gives the same delays |

At first a quarter of the visits to a hold point wait, for up to 100 ms. Later ones do so ever more rarely, since a fixed share took 100 s from a return of 8,000 files. The delay follows from the seed, the point's name and the number of the visit in that process, so it does not depend on other points.
The scheduler's part of a run cannot be repeated. Agents that ssh starts do not get the seed.

The first version held only the one transfer, as an armed point does, while its event loop ran on. That made an order which no real agent can have: a wave found the booking of its own earlier attempt, whose end was queued behind the hold.
A delay now stops the whole thread.

Cases that are listed as open bugs count as ordinary ones here, so that a fix can be shaken before the list changes.

## The first pass

At 0.4.0, on a new machine with Linux 7.3, the tests of up to 8 CPU seconds ran once each with delays, about 20 at a time on four CPUs. Of about 3,650, 20 failed.

| Failures | Cause | Change |
|---|---|---|
| 3 | The kernel always uses huge pages of 16 KiB, which [ferry did not count](bugs/peak-on-small-huge-pages.md). Each would have failed every whole run there | Fixed in ferry |
| 2 | A delay for each of thousands of files | Delays get rarer |
| 15 | The trial's own set-up, which had no network and only a part of the build | None |

No rare failure showed, so one run of each short test is too little to find one. Of the tests that compute more, 140 on memory, files and moves ran starved but without delays, and passed. The other 400 or so are not yet shaken.

## The second pass

The 264 tests that were new in 0.5.0, or in a changed file, ran three times each. 87 runs skipped, most of them for want of four CPUs. Of the other 705, four failed.
Three were `audit/slow-disk-misses-deadline`, which has a deadline of 10 s and ran at a load of 90. The other was a fault of a case, which compared two nodes' lines of output in order.

## An overload on other CPUs

Giving a whole run 24 CPUs of its own did not protect it. With about 300 runnable threads on the other eight, over 200 threads waited in the kernel, for the lock of the mount table and for that of the control groups. A starved thread holds such a lock for all CPUs.
The run had done 3% of its tests after seven minutes, and seven had failed. So shake nothing beside a whole run, and distrust a timeout that falls together with others.

## Whole runs

Each run of all stages since shaking began has a line here.

| Commit | Machine | Outcome |
|---|---|---|
| 13e04573 | 32 cores, with all stages side by side and beside other work, at a load of 40 to 125 | Failed. `jobs` took 34 minutes, and 5 of its 4,408 tests failed |
| a852895c | 32 quiet cores | Failed, and was stopped. The sanitizers had lost their directory, and five cases failed in [an overload at the start](test-queues.md#what-went-wrong), one through [a fault of ferry](bugs/own-child-keeps-node-on.md) |
| 83fe6077 | 32 quiet cores | Failed after 32 minutes, in 1 of 4,445 tests: [two deliveries at once](bugs/two-deliveries-at-once.md) |
| 87c54093 | 32 quiet cores, in a fresh clone | Failed after 37 minutes, in 1 of 4,445 tests: [an old fault of ferry](bugs/ldd-of-mpi-ends-job.md) |
| 98eebb2f | 24 cores, beside an overload of the other 8 | Stopped. The sanitized builds and the format each had an error, and [the overload stalled the tests](#an-overload-on-other-cpus) |
| a46bf200 | 28 cores, beside light work on the other 4 | Failed after 42 minutes, in 7 of 4,622 tests. Four were faults of changes that had just been merged, such as [a wrong successor](bugs/handed-back-node-is-its-own-successor.md). Two tests were out of date, and one case shrank a job within the second of its submission, after which Slurm's accounting showed only one line |
| 6cbdb9d7 | 32 quiet cores | Failed. A test changed a stand-in GPU within the 50 ms for which an agent keeps its last survey, and a case that had just been rewritten [missed a second safe outcome](bugs/return-follows-others-link.md#a-store-that-is-held-open) |

The failures of the first:

| Test | Cause |
|---|---|
| `Transfer.PausedProcessStaysPausedAfterAnAbort` | [An old, rare fault of ferry](bugs/paused-in-the-clock-never-freezes.md) |
| `waves/signals-change-order-at-gate` | [Another](bugs/steady-signals-prolong-freeze.md) |
| `test_one_command_drains_every_node_that_it_knows` | [Another](bugs/given-back-before-drain-ends.md) |
| Lint, one unit test of waves, two new cases, and the list of the Makefile's checks | Changes that had just been merged |

In that run, nearly all the time under 35% of the CPUs were idle, so the queues mostly had their least room.
