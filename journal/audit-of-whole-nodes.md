# The audit of whole-node moves, deadlines and storms

P101 to P112 of [the list](../tests/promises/list.md) were written from the design and the manual's drafts, and not from the code.
[The results](../tests/promises/results.md) have the jobs, and what was still broken.

## How to know what the job's script must find

| Option | Why not, or why |
|---|---|
| Check a few known files, such as the restart file | It misses removals, renames and stray names |
| Model the program's files in the checker | A second implementation of the program, with its own faults |
| Run the reference with one directory for each first node, staged alike, and compare whole trees | Chosen. It needs no knowledge of the program, and it judges every older scenario on own disks too |

A job that fails has no equal reference, so there only the last synced restart file is due.

A deadline's raw time is not taken from ferry's estimate. A plain copy runs first, and the interface's counter gives its bytes.

## What it found

| Promise | Job | Fault | Then |
|---|---|---|---|
| P74 | `disks` 105, `stopped_abroad` 103 | **A wrong result.** A mapped file arrived outdated, since the first pass looked only at the mappings of ranks that were already prepared | Fixed in 52fb884e; seed 105 holds |
| P45 | Most jobs with a move | Empty `ferry-rank-*` directories stayed in the destination's /tmp | Fixed in cf13d2e6 |
| P103 | `sharing` 305 | The store of an aborted move came back after a loss of power, and stayed | Fixed in 3a2ca903; seed 305 holds |
| P104 | `--short fringes` | A drain removed an exited rank's unchanged store as the job ended, which gave 125 | Fixed in 1d2730d4. It had shown in one run of four |

## What was wrong in the checker

- Hosts with boot ids of their own took this machine's file systems for their own disks. They now see those read-only.
- Six false alarms: four jobs whose ranks hold a lock lacked P8's allowance for it, one lacked `--accept fuse`, and one parted two writers of a FUSE file without `--accept nfs-writers`.
- A node counted as away until a `return` event, which the restless operators never note. That hid the removed file that comes back from a sibling's copy. The status now decides.
- For that case the check first allowed any extra name wherever ranks might be parted. A second reader refused this, and it now allows only a moved sibling's copy of a page.
- An empty file that another process makes for a moment can travel with a group, and return to a first node that has been wiped. That is a stated limit, so it is excused.
- Two forgeries were missed on records that had no true material for them: a dry run, and a loss of power after the job's end.

One run of the lab's RDMA tests ended with a guest's kernel stuck in a call of Soft-RoCE, under MPICH. Its cause was not traced.

## After the last fixes

`tests/promises/run --minutes 4 --seed 20270108` ran 18 jobs on the final sources, beside other load, with 100 drains. They were the first scenarios of the list, so none of the new promises about deadlines, storms or outages was among them; the short form passed.
17 kept every promise. `--seed 20270117 medley` stopped with 125, since a new process had ended in the resume phase. Whether a fault of the scenario killed it within the commit, which is a known issue, was not traced.
Its record is gone, and a later run of the seed kept every promise. The seed's plan has locks and the actor `reaper`, which kills a new process 0.3 s after it has been rebuilt. That is the set-up of [the commit window](bugs/commit-window.md), but proves nothing about that run.
