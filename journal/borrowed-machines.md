# Borrowed machines

## The problem

Under real Slurm, a DRAIN of a job without a spare was refused with "no room" while three nodes stood idle. One spare costs a job of six nodes 17%, so no shared site can give every job one.
`ferry drain --oversubscribe` and then `ferry replace` did use an idle node. But that moves the ranks twice, needs their memory on another node, and cannot work when all nodes leave at once.

## The destination needs a number

A node's number is [a place](replacing-machines.md), and a place is free only after its drain.

| Option | Verdict |
|---|---|
| Crowd first, and replace afterwards | What there was. It stays as the last resort before a deadline |
| Let the list of nodes grow | Its length sizes the directory, the polls for locks, the relay's trunks and every view, in about 160 places. Not built |
| Start with vacant places | Chosen. To the tree a vacant place is a spare that is known to be dead. Borrowing and giving back are both replacements, so no new message was needed |

A job of N nodes has N + 1 vacant places, so that all can leave at once. Its views have that many more rows, each of an empty report. A job that does not borrow has none.

A vacant place was first known by its empty name. Six unit tests failed, since their nodes have no names. The simulator's have none either, and its tree would have taken every node for dead. It is now known by its address.

## Who asks

The drain only reports that it lacks room, and waits. `ferry watch` decides, from the views alone, so a watch that takes over needs no state. An agent could have asked by itself, but it may be in a container without Slurm's commands, and its node is about to go.

The watch polls, at 1 s in a job that borrows, where others have 5 s. A message from the root would save half a second on average, and Slurm takes longer than that to start a job.

A node that states no slots has room for everything, so with `--borrow-command` nothing would ever have been borrowed. Such a job's nodes therefore get the slots of the fullest node at the launch.

## Names return, so files go by roles

The first plan was to record heirs by name, as for [a spare that takes a gone node's place](../docs/reference/later-jobs.md). With two free nodes that fails at once: n1 is given back, and a minute later is lent in place of n2.
Then "the files of n1" means two things. So each node of the launch has a *role*, which its successors inherit, and a place that is given back loses its name.
A group's files go to the machine that has served its role longest. A place on which ranks began is never given to another role, since its list of former machines is how a store finds its way.

## The record is Slurm's queue

This was the first design. [A record of the roles](given-up-machines.md) has since taken the queue's place, and that of the notes below.

A borrowed allocation is named after the first allocation and the role, and the oldest that runs has the role's files. It is cancelled only after its place is vacated, which the root refuses once the job has ended.
So the files of a job that ends in that moment go to the machine that the next run will use. No file has to be kept in step with Slurm, and a killed process forgets nothing.

Each such allocation asks Slurm whether the first still runs, and the first to see its end cancels all. A job that depends on the first could do that without polling, but would need a node of its own in order to start.

## What went wrong

- squeue prints `NONE` as the end of a job without a time limit, even in its grace time. So a preempted node had no deadline, and the warning signal never came. Each borrowed allocation now has a limit, of a year if the script has none.
- A borrowed node's agent joined a run in the moment of its end, never heard of that, and waited for the node timeout. Its step kept the node from being given back, and the script's next run waited behind the carrier of its files. `make site` found that. The launcher now cancels the steps that its job leaves in borrowed allocations.
- The list of excluded nodes is fixed when a request is submitted. A node that the job gives back afterwards may be the only one to come, so the list is updated while the request waits.

## What a second reader (a model) found

| What happened | The mend |
|---|---|
| A node ended between two runs, or a run ended while crowded. The next run started without the files, after a warning. If a successor was already running, there was not even that | A note for each role names the allocation with its files, and ferry changes it before it ends one. So the queue is no longer the only record. A launch that finds that allocation gone cancels the job. A status of 125 would not do, since a script without `set -e` goes on and ends with 0 |
| A step started beside a run that had been drained, and found none of the files, which were in that run's store | The step waits for that run's end |
| Two loops of short steps always held the role's lock between them. No step lasted long enough to be drained, and the owner waited for the whole grace time | The carrier first closes a gate, which new launches have to pass |
| An older job in the queue got the node that the split gave up. It would do so after each requeue too | After such a requeue the job stays in one allocation. That lost 15 minutes and all protection, so the script now [starts at once](the-scripts-node.md#a-busy-queue) |
| `make site` failed at its twelfth take, since a later script was refused on a node that had kept its disk | That launch [sets the outdated files aside](../docs/internals/seals.md#a-node-that-was-gone) |
| A script got a node again that it had given back, and a file that it had removed since was there again | Such a node was excluded from the end of the run that had left it. That was too late: see below |

## A node that comes again

The first long run of `make site` failed after 32 takes. A role went from n2 to n17 and back to n2 within a few seconds, and the script's results had `restart2.before-ferry-ID` among them. The exclusion was written only when a run's files had gone home.

| Option | Verdict |
|---|---|
| Exclude the node from the moment it is given back | Not built. Whether any file has left is known only at the run's end, so every node would be excluded. A job could then not be patched node by node with one free machine |
| Remove the files when the node is given back | Not built. It spends grace time on a disk that may be failing, and a killed job's recovery would take the missing files for removed on purpose |
| Rename them in place, as an heir does | That was the failure: `cp -r` copies the renamed files too |
| **Move them into a hidden directory when the node comes again** | Chosen. It costs nothing unless a node returns, and the node is then like any new machine |

The guess that nothing tells the script's files from those of the user's other jobs was half wrong. Their times of birth do, unless another job had the node at the same time, and only then is it still excluded.
The seals of that time are removed first, so that the disk counts as a replaced one. The first draft took every local disk, and would have moved the results of stand-in nodes, whose shared directory is local to all. It now skips the disks that the script's host sees.

A second reader (a model) found four ways in which other files were renamed. Each now excludes the node.

| Whose files | Why they were taken |
|---|---|
| Those of a job that Slurm had forgotten | The queue was taken for complete. It is so only for `MinJobAge`, so a longer stay must have had the whole node. `sacct` would allow more, but needs slurmdbd, and was not tried |
| Those that a later job was using | Only the time of the stay was checked, and not who has the node at the return |
| Those of a login session | Nothing looked for one. wtmp shows those with a terminal; `scp` remains unseen |
| Those of the job just before or after | The stay was rounded outwards to whole seconds. Its end is now in milliseconds, and a job that has ended in its first second counts as beside it. This was found by reading, and has no test |

### Older files

A file from before the stay travels with the script, but was not set aside. So it was back if the script had removed it. Only the last option was built.

| Option | Verdict |
|---|---|
| Exclude every node with such a file | That is most nodes |
| Set them all aside, and let the script bring back what it has | The user's home directory could be hidden for days, and for good if the drain is called off |
| Ask the role's present machine which it still has | A running job may remove one just after the answer, and its files may be in a store |
| **List them when the node comes, and compare them with the job's store just before that is delivered** | Chosen. The store is final then, and the list is on the node's disk, so no message changes |

The first plan was to compare from the launcher. But an agent delivers to a successor without being asked.
Only a node that returns to the same role gets a list. For another role it is like any borrowed machine, whose own files the script sees too; to hide them would take away what no run has removed.
A second reader (a model) found that the list outlived its role. In one run, n1 left, came back, left again, and then came for n0. The job's end compared the old list with n0's files, and set aside all of n1's older ones. A node that comes without a list now loses the earlier one.
That step at first did not run if the earlier loan had ended before the node joined the job, which [was a bug](bugs/stale-list-of-older-files.md).
A file that `scp` has made during the stay has the owner and the times of one that the script has made, and only root can read the log of such logins. It is moved and not removed, and it has travelled with the script.

## A request that outlasts its script

Slurm kills what a batch script leaves at once, so the tender could not cancel its requests. No dependency holds only while another job runs.
A step gets SIGTERM before it is killed, so one idle step does it. It costs each script one `srun`.

## Needless requests

A job asked for a node in place of one that nobody wanted. Its root had just changed and had not yet heard of that node's ranks, so the role looked empty. The same happened when agents left at a job's end. A silent node's role now counts as empty only if all ranks are known to be elsewhere.

## How far `make site` has come

pytest's limit of 15 minutes ended the first run with these mends after 83 takes, so the target could never have passed. It now has no such limit, and takes two nodes at a time.
The next run was stopped for lack of time after more than 100 takes, with no failure. No run of 200 takes has been completed.

With about 80 Slurm tests at once on four CPUs, `test_short_steps_that_overlap_let_the_files_go` missed its grace time of 60 s in four runs of four. The logs of one show no hang: each launch took 9 s or more, and the drain ended just too late.
On a machine of 32 CPUs at a load of 146 to 179, in six runs side by side on four of them, the owner got its node after 16 to 23 s (rough).
