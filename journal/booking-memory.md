# Booking memory by bounds

## The problem

A rank's peak came from three sources: samples twice a second, notes that a preloaded destructor left for each program, and estimates that wrappers of `wait`, `waitpid`, `waitid`, `wait4`, `pclose` and `system` made from page faults.
Each review found a child that all three missed (J24 to J26), and each repair made some small helper count too much. The tolerance of 1/64 for an equal spare also admitted a smaller one (J22), and jobs in different network namespaces did not see each other's bookings (J23).

## Options

| Option | Verdict |
|---|---|
| More rules for the samples | Rejected. Five bugs in this journal are such rules, and each has a hole |
| Only the source's room | True, but no rank could share a node without `--accept`. That bars a crowded node before a deadline, and a roll without a spare |
| The control group's peak alone | True, but it has the cache of files and all the group's processes. In the tests' container it is that of the whole machine |
| The kernel's mark of ended children, `ru_maxrss` | Only the parent itself can read it. It is that of the largest child, so it misses overlaps, and it starts at the parent's size |
| Each fault of an ended child as a huge page | True, but the 80 faults or so of one `uname` would count as 160 MiB |
| **The least of the room, the group's peak, and marks with faults** | Built |

Only the last was built. The others were reasoned about.

## The design

`/proc/PID/stat` has the faults of all children for which a process has waited, with their descendants. Each page that such a child had took a fault, so the count bounds what they used together, whenever it is read.
A fault can bring a huge page, but an ended child has freed its own, and the machine's counters say how many were freed in all.

A rank has two figures. The one with huge pages decides whether it may share a node. The one without decides on twins, and is what other jobs are told. With a single figure, any program on the machine that frees large arrays would take the twins from every rank that has a wrapper script.

The tolerance now needs a spare whose size or limit is no less than the source's. Machines without a limit may differ by 1/1024.

An agent reads the claims of every network namespace in which it sees a process. It looks for new namespaces at most twice a second.

## What a second reader (a model) found

The first version added up all faults since the start, and had no correction for a replay. Both refused ordinary ranks of about 110 MiB.

| Case | The first version booked |
|---|---|
| 100 commands of 8 MiB in turn (`memory/commands-in-a-loop-into-crowded-node`) | 1,368 MiB, and more with each command |
| A second drain after a replay (`memory/second-drain-after-replay`) | 423 MiB |

The growing figure was also the job's claim, so it would have taken the room and the twins from every other job on the machine.

Whatever ran between two readings either lives at the second and has a mark, or has ended between them. So the largest sum of the marks and the new faults over all stretches is a bound too. A late reading loosens it, and misses nothing. The same holds for the count of freed huge pages.

The largest sum is kept, so a wrong reading stays. A child shows its parent's size until its `exec`, so a fork of less than a second counts by its faults.

A replay's log is taken off the mark. Until the mark rises further, the mark from before and the present size count in its place.

A refusal for a peak also held before a deadline, where it lost the job for certain. A rank that every node has turned down now books its present size (`memory/past-peak-bars-only-room-before-deadline`).

## Cost

- The faults of children that end close together add up, and so do those of a brief child that takes and frees memory often.
- Three cases had demanded that a rank with such children move to a smaller node from a source without a group of its own. Their source was given one: `memory/peak-of-small-busy-helper`, `memory/peak-of-small-static-helper` and `memory/peaks-of-nested-helpers-add-up`.

## What is left

- The kernel counts nothing for the children of a parent with `SA_NOCLDWAIT`, or of one that ignored SIGCHLD only for a while. It forgets a mark at `exec`. Huge pages of less than 2 MiB count as small ones, unless [the kernel always uses them](bugs/peak-on-small-huge-pages.md).
- The faults of a rank's orphans count as small pages. They pass to the keeper, which already has some 260 to 590 from ferry's own helpers. The first version counted those as huge, and refused a rank without any child on a node that had room.
- After a replay that failed, a new and brief peak is missed if the log had raised the mark above it.
- A claim leaves out the huge pages of ended children.
- A job is unseen if it has both another network namespace and no visible process, as in a container or under `hidepid`.

## The first attempt was removed

All of the above is in 447f33ed, 996a920c, 9ddbd74f and d614b216, and 09290a15 took it out for a while.

The first whole test run showed why. In `test_files_on_tmpfs_count_as_memory_when_booked_and_again_when_they_arrive`, a rank of about 1 MiB had run `touch` once. Other tests freed huge pages meanwhile, so each fault of `touch` counted as a huge page, and the move was refused for a peak of 426 MiB.
Any wrapper script on a node without a tight control group could meet that, and three older cases passed only after their source had been given a control group.
Without the term for huge pages the bound would miss what a brief child has on them, which 0.3.0 sees for dynamic programs.

## The second attempt

It is the first, with a bound on the huge pages that is not the machine's. The kernel keeps the mark of each process's largest ended child, and the freeze already reads it for the CPU times.

| Option for huge pages | Verdict |
|---|---|
| The children's system time, since a huge page must be cleared | Only reasoned about. `/proc` gives it in steps of 10 ms, in which a core clears some 200 of them |
| Stop each rank before the booking, to read the mark | Not built. Every drain would pay for a check that an equal spare never needs |
| Let the wrappers of `wait` publish the mark | Not built. It is the notes again, and misses static parents |
| **Book without huge pages, and check again when the image has arrived** | Built |

The term for huge pages is now at most the sum of those marks. For a shell that has run `touch`, that is a few MiB. The destination compares the rise with what its booking had left, and refuses before the commit. The source keeps the marks, so its next attempt is refused before any copy.
All cases of the group `memory` that the first attempt passed also pass while another program frees 300 MiB of huge pages several times a second. So does `memory/commands-beside-freed-huge-pages`, which it failed.

- A child's mark begins at its parent's size. So a large rank that runs commands can count twice, while the machine frees huge pages.
- Children with huge pages that have one parent and run at once count as the largest of them.
- A rank that is at the destination already has no marks until it has been stopped there.
- A rank with a small, busy helper was refused, and 0.3.0 moved it. Its helper's mark is its parent's, so the kernel's counters are those of a helper that has taken as much.

## Notes that only tighten the bound

Another second reader (a model) found that this reached ordinary wrappers. All faults within two rounds added up, and on a full node that is four minutes of a loop.
These figures are from single runs on a busy machine, which makes fewer faults in a round than an idle one.

| Case | Used | Booked by faults alone |
|---|---|---|
| A wrapper runs python and gzip in turn (`memory/wrapper-runs-helpers-without-pause`) | About 110 MiB | 435 MiB |
| A helper takes and frees 1 MiB often (`memory/busy-helper-without-shell`) | About 230 MiB | 1,122 MiB |

| Option | Verdict |
|---|---|
| Read more often while children fault | Only reasoned about. It misses the first burst, and costs most on a full node |
| Cap the faults by a multiple of the largest child's mark | Only reasoned about. That mark begins at the parent's size, and no multiple is a bound |
| **A note from each dynamic program as it exits** | Built |

The note has the program's faults, its mark and its lifetime. The agent takes those faults off the count, and adds the largest sum of marks whose lifetimes overlap, whoever the parents were (`memory/peak-of-noted-helpers-at-once`).
In 0.3.0 a missing note hid a peak. Now it only leaves the bound loose, so no `wait` needs a wrapper. Each exit costs a read of `/proc/self/status` and a symbolic link, which was not timed.

Faults that a noted mark accounts for do not count as possible huge pages either. That was thought to be all, and it was not: dash ends by `_exit` and leaves no note, so each fault of the shell of `system` may be a huge page.
Beside a program that frees such pages, `memory/busy-helper-without-control-group` was refused for 454 MiB in 5 of 5 runs. With an `exec` in that shell it moved in 5 of 5 (`memory/busy-helper-without-shell`). So the first case stays open.

A helper that ended in the middle of a reading also counted with all the faults of its life, and the largest sum is kept. That was found by reading, and has no test. Such a reading is now taken again.

All three cases keep their control group. `memory/peak-of-small-busy-helper` needs it for that shell, and the others for these reasons:

- `memory/peak-of-small-static-helper` leaves nearly the same faults and marks as `memory/peak-of-long-static-helper`, which must be refused. Release 0.3.0 told them apart by a guess, which was J26.
- In `memory/peaks-of-nested-helpers-add-up` the lifetimes overlap, and a mark does not say when it was reached. Release 0.3.0 added up only siblings, which was J25. A note of each program's size at a spawn might serve both, and was not tried.
