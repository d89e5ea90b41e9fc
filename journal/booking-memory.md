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

The agent still reads the sizes in rounds, for the estimate of a drain and for its claim. No booking of its own depends on those rounds. The corrections for marks that a replay has raised went with the samples, since only a sample could find a peak below such a mark.

The tolerance now needs a spare whose size or limit is no less than the source's. Machines without a limit may differ by 1/1024.

An agent reads the claims of every network namespace in which it sees a process. It looks for new namespaces at most twice a second.

## Cost

- Faults add up. A rank that runs commands all the time soon has only its control group's peak, or its node's size. Without a group it then gets no twin, and needs `--accept peak-memory` for a smaller or shared node.
- Three cases had demanded that such a rank move to a smaller node from a source without a group of its own. Their source now has one: `memory/peak-of-small-busy-helper`, `memory/peak-of-small-static-helper` and `memory/peaks-of-nested-helpers-add-up`.
- After a replay, a rank's mark includes its log.

## What is left

- The kernel counts nothing for the children of a parent with `SA_NOCLDWAIT`, or of one that ignored SIGCHLD only for a while. It forgets a mark at `exec`. Huge pages of other sizes than 2 MiB count as small ones.
- The faults of a rank's orphans count as small pages. They pass to the keeper, which already has some 260 to 590 from ferry's own helpers. The first version counted those as huge, and refused a rank without any child on a node that had room.
- A claim leaves out the huge pages of ended children.
- A job is unseen if it has both another network namespace and no visible process, as in a container or under `hidepid`.
