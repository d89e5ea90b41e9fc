# Generated sequences for files that go home

## The problem

`home/generated` passed on d5b70119, which lost synced output. It keeps the script off the rank's files, has only the user's own files, and injects no fault.
The campaigns that did inject faults synced before each move.

## The generator

`returns/generated` runs 50 sequences in one job, each in its own directory, on three nodes with an ext4 disk each. A sequence has 2 to 11 shell commands on a staged tree with a hard link,
a colleague's files and a directory of root's. The rank runs some before a move, with no sync. Then it and the script work on the same names, through one or two moves.
The seed also chooses root or an ordinary user, and one of twelve faults or none. The script is idle under the six faults that damage its disk.

The rules come from the promises:

- **No version is lost.** Contents that either side has made since the move, and those that neither has given up, must be on the first node, or on the last one if ferry names it.
- **With status 0 the tree is that of plain shells:** names, contents, modes, owners, attributes, hard links, and times that were set. The script does not wait for the rank, so any interleaving of the two counts.

Three differences from plain shells are allowed. The first two are promised, and are counted apart.

- What one side has changed or renamed outlasts the other's removal.
- The job's output comes back after a removal at home, and so does any file if the node has a new agent.
- Owners are not compared where an ordinary user has to restore another's files.

## What went wrong on the way

- One job for each sequence would take hours for 2,000. With 60 in a job, they take 7 minutes on two CPUs.
- But one conflict gives the whole job 125, and nearly every job has one. So a failing status excuses only a sequence that ferry names or leaves a `.ferry-ID` file in.
  `run-generated` then runs the others again by themselves, which nearly always gives a true status of 0.
- The first judge called a version lost that was in a copy which ferry had kept and named. It also took a restored name for a changed hard link.
  These were mended, and the last two allowances added, after reading its first complaints.

## Results

Seeds 0 to 16 on d5b70119, and 0 to 33 on 1bd5bf52 and febc279b, with `SEQUENCES=60`. Each sequence counts once, by its first job.

| Outcome | d5b70119 | 1bd5bf52 | febc279b |
|---|---|---|---|
| Sequences | 1,020 | 2,040 | 2,040 |
| **A version is lost** | **144** | **0** | **0** |
| **Wrong tree** | **471** | **327** | **126** |
| Equal to the plain shells | 279 | 1,204 | 1,435 |
| Equal in another order, or but for owners | 20 | 124 | 129 |
| A change outlasts a removal | 13 | 47 | 49 |
| A removed file is restored | 1 | 44 | 44 |
| ferry fails, and names the sequence | 92 | 294 | 257 |

**In d5b70119** it finds these bugs that testers had found by hand:

- The good copy is deleted after the first node has lost power (15), its disk has failed (32), is an old image (20) or is unmounted (40).
- `ferry recover` exits 0 while the disk with the copy is not mounted (37).
- With no fault, as root and with status 0 (10 of 180): a mode or attribute is dropped if the other side has changed the file too, and a hard link made at home is cut or stays outdated.
- One write into a directory of root's bars all later steps of a return. That spoils a whole job's sequences, with a failing status, so 471 overstates the silent errors. Only 52 of them were seen with status 0.

**In 1bd5bf52** 296 of the 327 wrong trees were seen with status 0. They were sorted by fault and commands, and not each traced.

| Sequences | Bug | Cases | State |
|---|---|---|---|
| 235 | Removals, renames and rights from before a move stay undone if the first node's disk loses them | `returns/names-lost-with-power` | That case is [fixed](bugs/names-lost-with-power.md) |
| 83 | An ordinary user's moved rank has other rights to others' files than at home | `home/colleagues-file-overwritten`, `home/attribute-of-colleagues-file` | The first is [fixed](bugs/colleagues-file-replaced.md) |
| 7 | The rank's hard link becomes a copy if the script changes the file | `home/linked-while-home-writes`, `home/linked-while-home-rotates` | The first is fixed |
| 2 | The script renames what the rank has changed, and uses the old name again | `home/rights-set-while-home-rotates`, `home/directory-renamed-on-both-sides` | [Fixed later](bugs/properties-dropped-on-return.md) |

**febc279b** has those fixes. Its 126 wrong trees were all seen with status 0, so the aim of none is missed.

| Sequences | Kind | Open cases |
|---|---|---|
| 82 | The first node has lost unsynced changes | [Three](bugs/unsynced-names-stay-undone.md) |
| 40 | An ordinary user and others' files | `home/attribute-of-colleagues-file`, `home/link-to-colleagues-file` |
| 4 | Both sides change one file or directory | The three above that are open |

Of the 40, 17 had an empty first disk, on which the user's forbidden writes come home. They have no case. Nor have a few in which both sides rename, such as `SEED=5 ONLY=s016` and `SEED=11 ONLY=s011`.

**8a80e799** has the fixes for [lost changes](bugs/unsynced-names-stay-undone.md) and [dropped properties](bugs/properties-dropped-on-return.md). The same 2,040 sequences lose no version, and give **39 wrong trees**, so the aim is still missed.
1,562 are equal, 134 equal in another order, 47 and 44 have the two promised differences, and ferry names 214. The first of those fixes, one for each open case, had left 71.

Of the 39, 38 are an ordinary user's, and nearly all involve another user's file. Most are calls that succeed on the user's own copy and would have failed at home; 17 of them had the empty first disk.
A few are one side's removal or rename of a directory into which the other has moved a file. Root's one was `SEED=8 ONLY=s012`, which is [fixed](bugs/unsynced-names-stay-undone.md). They were sorted by their first difference, and not each traced.

**c639e860** has the guard for copies of a colleague's files. Seeds 0 to 11 have 600 sequences, and lose no version. 476 are equal, 20 equal in another order, 12 and 12 have the two promised differences, and ferry names 79.
The judge called one wrong, `SEED=11 ONLY=s045`. The rank renames a colleague's file into a directory that the script removes, and the file outlasts that removal, as promised. The judge missed that, since the rank lists its copy as the user's own, and the first node has the original with its true owner.
It now allows another owner there, but only that of the file that left, with all else equal.

`make test` runs seeds 10, 16, 20 and 22, all as root. They were chosen among those that pass, so they only guard against new bugs.

## Not covered

Open files, parted ranks, two jobs, full disks, a zeroed block, an interrupted `ferry recover`, and faults within a move or a return.
