# Removals that go ahead

## The problem

[A round](early-rounds.md) took the first node to a later state of the group's files, except that each file from before the move kept its name. So an old marker vouched for new files, and `cp -u` skipped input that the ranks had used up.

## Options

Only the last was built. The others fell on reading, so they have no numbers.

| Option | Verdict |
|---|---|
| Name each such file to the user | The script still reads the marker |
| Remove the file at home | A cleaner takes seconds to get from a store's oldest input to its canary. A round in between would destroy the only other version |
| Remove only empty or small files | That is a guess at what a marker is, and does nothing for input |
| Rename it to `NAME.before-ferry-ID` at once | It matches the script's `restart*`, and travels with other jobs |
| **Rename it into a hidden directory, and treat the name as one that never left** | Chosen |

One rule then serves all that follows. The holder leaves freed names out of its list of what left, so a marker that comes again is a new file, and goes again as any copy does. The return leaves them out too, so what the script has staged there stays.
The return deletes the hidden files only for a store that is whole.

The first form gave them their own names back in every other case. That would have shown a stale marker again at the next launch, even after the user had put the files right. They now become `NAME.before-ferry-ID`, as the return of a damaged store does with removed files.

A drain discards the unchanged copy of ranks that have exited. After a rename away and back, the first node would then have lacked that name. So a store that has sent removals never counts as unchanged (`files/input-renamed-away-and-back`).

At first any file went aside. A script that staged the next input on a disk with room for one then got `ENOSPC`, since its own `rm` freed nothing, as a second tester (a model) showed (`files/removed-input-keeps-its-room`). Removed files now need the margin that copies need, so they take a quarter of the free room at most. A larger one keeps its name.

## The tests' races

Many cases have a rank remove a file, and the script touch it at once. On a full machine the removal could now come first. To find them, the 159 cases with a removal or a rename ran with a pause of 4 s after each such step. A run of all the cases of local files with that pause found one more of the first kind.

| Cases that failed with the pause | Cause | Remedy |
|---|---|---|
| 6 | The removal went ahead, so the tie that the case shows did not arise | The file is kept open, which keeps its removal back |
| 2 | Likewise for an early copy of a renamed file, as before this change | Likewise |
| 2 | [A bug](bugs/renamed-copy-loses-its-owner.md) | Fixed |
| 2 | The pause itself broke the case's set-up or its limit | None |
| 3 | They are open bugs | None |

## Random histories

The seeds 100 to 135 of `files/histories` ran with `COUNT=60 ROUNDS=3`, half of them with directories, a third with further moves, and two thirds with a loss of power. That gives 2,160 histories.

| Jobs | Status | Trees |
|---|---|---|
| 33 | 0 | All equal a plain directory's |
| 1, seed 112 | 125 | One link had missed a write to a file that was then replaced, and ferry named it |
| 1, seed 115 | 125 | All equal. The script had moved a directory away, and the model had then renamed an older one to its name. No time shows that order |
| 1, seed 128 | 0 | One link [missed a write that no round had seen](bugs/link-misses-later-write.md#what-is-left) |

## What is left

A file stays if the script has touched, linked or opened it, if the room is short, or while a later file has not come. For two seconds after the ranks' removal, `cp -u` still skips it.

## Other limits that were weighed again

None of these was built.

| Limit | What stands in the way |
|---|---|
| A node that is off at the job's end boots with outdated files | No process of the user's runs at its boot, and before the loss of power [it cannot know which files will become outdated](ties.md#a-first-node-cannot-know-which-files-will-become-outdated). Only root could add a step to the boot |
| A moved rank does not see the script's later writes, so some trees fit no order of the commands | Copies in the other direction would come seconds late, and not at all from a node that is off. They would narrow the gap, and could not close it. They are left to try |
| `rename` between two roots fails with `EXDEV` | The kernel refuses it between any two mounts, even of one directory tree, as a trial by hand shows. One store for all roots of a disk, under one mount of their common parent, is left to try |
| A rank that has moved back runs out of disk beside the outdated files | Those are the only version if the store is lost. The room of removed files could be freed once a decoy has had time to show a cleaner, which needs a timer |
| Two jobs each carry both jobs' files | [Nothing tells whose a file is](ties.md#nobody-can-tell-who-wrote). Two stores could share blocks only on XFS and btrfs |
| Kept copies pile up, and root's job carries a crowded directory | Both have fixes left to try: to drop a kept copy that a later one has taken over, and to leave such a directory behind when it does not fit |
| A drain waits for all of its node's disks | The job's files have travelled, but an original that is not synced can come back as zeros. A sync of single files would take the news of a failed write from the program, and nothing names the files that the script has written |
