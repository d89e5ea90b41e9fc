# Two queues, and each test apart

## The problem

At 14f9e0fc `make test` took 19 to 28 minutes on 32 cores, and failed about every second time, mostly for no fault of the change.
The system tests and reproducers summed to 28,341 s, which is 18 minutes on 26 workers whatever else is done. Many only wait for one of the product's timeouts. [More workers alone](test-run.md#what-failed) had made the run slower.
Four of the [racy tests](racy-tests.md) had failed for another test's processes, semaphores or mounts.

## Options

| Option | Verdict |
|---|---|
| Shorten the product's timeouts in tests | Not tried. It shrinks the very margins that fail under load |
| Two runs of pytest-xdist, on lists of groups | The lists go stale, and a group has both kinds: `control` has cases of 1 s and of 100 |
| A scheduler for pytest-xdist that admits by CPU time | A worker starts a test only once it has been given the next, so nothing can be admitted singly. Each of 60 workers would also collect 3,700 tests |
| **One pytest that forks each test** | Chosen. The namespaces need a fork anyway, and `wait4` then gives the test's CPU time. It has 190 lines |

A test that keeps under a quarter of a CPU busy goes into the wide queue, which has 1.5 places for each CPU. The others are admitted until their mean loads come to 0.6 of the CPUs.
The expected failures have moved to `make open-bugs`, since they guard no fix. The sample of failing calls has twelve shards in place of six, with the same calls.

## Figures

On 32 cores, one run each. 1,212 of the 3,801 tests only wait: they have 16,300 of the 29,100 s, and 1,600 of the 11,800 CPU seconds.

| Run | `jobs` | All of `make test` |
|---|---|---|
| One queue, with every test taken for half a CPU, beside other work | 1,133 s | Not comparable, since the sanitized builds failed |
| Two queues with measured times, in a fresh clone with empty caches, on a quiet machine | 647 s | 15 minutes 26 s |

With early copies, borrowing, the owners of files and the archive, a run beside other work took 1,015 s for `jobs`, and 23 minutes in all with empty caches for the sanitizers. The 3,811 older tests took 15,900 CPU seconds in place of 11,300, and 222 new ones 860.
That rise [was not ferry's](cpu-time-of-jobs.md), for the most part.

In the run of the table, the build takes 90 s. The limit is now the three computing lanes, whose 131 CPU-minutes share 8 CPUs until `jobs` ends: ASan's lane took 834 s, lint 738 and TSan's 666. **The goal of 15 minutes from nothing is missed by half a minute.**

## Two phases

Later, two runs in a row on a quiet machine failed four and two of about 4,500 tests, each time others. `jobs` then took 295 CPU-minutes in 1,085 s on 24 CPUs, beside 38 for the other waiting stages and three compilers' lanes on the same disk.
That is about three quarters of those CPUs on average, and the load reached 185 in bursts. Each such failure had a cause of its own, and was mended. But all were races that only a starved process loses, and more of them must be expected.

So the compiling stages now run first, on half of the CPUs each, and the tests then have the whole machine. The wide queue has 0.75 places for each CPU, and the other admits loads of 0.35. No test's limit has changed.
In one run of that, `jobs` took 1,069 s and 315 CPU-minutes, the load was 36 to 101, and one test failed. So the lower limit had admitted nearly as much as before: the listed times were of starved tests, whose loads look small.
The list now has that run's times, and the limit is 0.3.
This gives up the goal of 15 minutes, which 510 CPU-minutes on 32 cores could not meet in any order.

## Admission by the idle CPUs

Fixed limits had two faults. They rest on the means of an earlier run, so they missed bursts, and the second lane with its `ctest -j` and QEMU was not counted at all.
And a limit that is safe in a burst wastes the machine at other times: 17,000 CPU seconds at a load of 9.6 take half an hour.

| Option | Verdict |
|---|---|
| `/proc/pressure/cpu` | It covers the whole machine, so a run on a few CPUs would wait for strangers on the others. Its shortest mean is over 10 s |
| **The idle time of the run's own CPUs, over the last half second** | Chosen. It counts every lane, and a CPU that waits for the disk counts as busy |
| A control group of equal weight for each test | Not tried. A spinning rank would then yield only to its own test, and the tests with most ranks would get least for each |

Each queue now has a least and a most room: 0.5 and 0.75 places for each CPU, and loads of 0.2 and 0.3. It grows beyond the least only while 35% of the CPUs are idle. The least room keeps a run going beside other work.
The cases that need idle CPUs run after all others: three at once on 32 CPUs if they need ten. The second lane has ended by then.

## A file system for each test

A drain syncs every mount of its node. With one `/tmp` it therefore wrote out the files of all other tests, which would mostly have been removed before they reached the disk.
Each test now gets a fresh ext4 in a sparse file, which takes 26 ms and 272 KB. With direct I/O the image leaves nothing unwritten on the machine's disk. Writing and syncing 300 MB took 0.16 to 0.88 s there, against 0.17 s without.
A tmpfs would be simpler, but ferry counts its files as memory, so the tests would take other paths than users do.

## A checkout that tests hide

Cases mount their nodes' disks over `/var/tmp`, `/opt`, `/home` and more, which hid ferry itself if the checkout was there. To bind it back inside each such mount would change what those cases test.
The whole checkout is instead bound at another path while the tests run. The programs find their files relative to themselves, so this needs no second build.

## What went wrong

- **A most room of 1.0 and 0.45 let in too many at the start,** before the idle time had fallen. The load passed 100, and five of the first fifty tests failed. The most room is now the former fixed one.
- **Cases of waves all took the machine's first and last four CPUs.** Thirteen with four spinning ranks each then shared them, and took 57 to 203 s. Their CPU time ends with their own namespaces of pids, so the queues took them for waiting tests. They now take four CPUs at random, and say that they need four.
- **A test's own `/tmp` hid the directory for the sanitizers' reports.** Each process then made it anew, two of them collided, and a report would have been lost. It is in the build's directory now.
- **Equal pids collide.** The first version gave each test its own pids, mounts and IPC, and the host's `/dev/shm`. Some 20 reference runs under plain `mpirun` then died of SIGSEGV or hung. Every `mpirun` had pid 4 or so, and so the same job id and the same names for its segments. Each test now has its own `/dev/shm`.
- **A namespace needs an init that reaps.** Otherwise the CPU time of detached agents is not counted, and their zombies look alive. A test is therefore the child of a small init, and `make` is that init for a whole stage.
- **pytest-timeout set its timer in the parent,** which a fork does not inherit. It now times only the test's function.

## What is left

- Tests share the loopback network and the disk below their file systems. A network of its own would keep a test from downloading the other MPIs.
- The system tests run ferry as an ordinary user unless they are marked. So do the 334 reproducers that need root for nothing but their namespaces; none of them failed for that. The other 1,200 mount disks, start Slurm or change users in the shell that also starts ferry, and most of those run it as root.
