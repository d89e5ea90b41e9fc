# A script's later runs after a drain

## The problem

A drain moved the ranks, and the script's next line undid that. Under Slurm the next run began on the node in DRAIN, beside an empty spare. Under ssh and standing agents it was refused, because the node was off and its files outdated.
After a hand-back, `srun -N $SLURM_NNODES` waited for ever. An independent tester (a model) found these with ordinary scripts.

## The decision

A job's end records each drained node, with the spare that has its ranks (`cli/launch/drained_nodes.h`). The next launch leaves a node out only if nothing of the job's is on it alone:
no file has left it, or it is off and all its files have their names on the spare. Under Slurm the node then counts as gone, so [the record of places](places.md) does the rest. Elsewhere it changes places with that spare in the list of hosts.

Outside Slurm there is no allocation to bound the record. A node without files is avoided for the session of the script. A place that has moved stays moved for the working directory, or a later run would find the first node's old restart file.

## A drained node that is on and has files

Its files go home at the end of the run, because the script may read them there. No option below was built; each was dropped on reading the code.

| Option | Why not |
|---|---|
| Treat the node as gone at the run's end | A copy-out by ssh or Slurm's `srun` would then read that node's outdated files, with status 0 |
| Bring the files home and name them on the spare too | The same happens one run later |
| Carry them to the spare with a small job before the launch | The same again, unless another job carries them back |
| Start the ranks behind a gate, move them, and then run the program | This would be right. But a rank cannot move before `MPI_Init`, and that lies deep in the library |

A wrong guess was that a store's entry tells whether files have left. It counts the temporary directory as used even when that is empty, so a node with a `/tmp` of its own always seems to have files.
So the holder now notes, when it surveys a copy at the job's end, that it has never held a name. Nodes without files are recorded only after that.

A rank can move before `MPI_Init` after all, so that gate could be built. It would gain little: the waiting rank and its files would be on the node all the same, and a loss of power would end the job.

Commit 2b792cab had a later run under Slurm repeat the drain after 5 s, and its test passed. The next commit removed it. The files then come home to that node once more, so it counts as freshly drained.
`sites/old-drain-refuses-later-steps`, with a second run of 20 s, ended with 125 in place of 0. So the repeated drain traded a loss during the run for a failure after it.

A run whose node has files still starts on the drained node, which is a known issue. With `--hand-back` under Slurm it does not arise.

## A line for more nodes than are left

The first guess was to lower `-n` with `-N`. That would change a model's result if it has one rank on each node. To keep every task would run a copy-out twice on one node.
The record of places tells the two apart: tasks are dropped only for nodes whose places were spares'.

## A repaired node

A node that was off at a job's end has outdated files, and refused every later job of that user. The advised `ferry recover` worked only in an allocation of both old nodes.
It now asks Slurm for a CPU on each node that it lacks, and a launch runs it unasked. A rerun of the same program in the same directory is still refused, since its script may have staged input again.

To set the outdated files aside would need no other node, and so would work on a full cluster. But the job's changes would then stay on the spare, so that is kept for the case below.

## A node that had left the allocation

If Slurm had set the node DOWN before the job's end, or had got it by a hand-back, it counted as gone. Its files got their names on the heir, and the record closed.
The next launch on the repaired node removed the seal as that of a closed job, and read the old restart file with status 0. Release 0.3.0 does the same. With `hand-back` as a site's default, every drain leads there.

| Option | Result |
|---|---|
| Keep the copy, and let the node catch up | Not built. The script's later runs change the heir's files, so the copy would be outdated too, and each hand-back would leave files on a node for ever |
| Bar the node while it has the seal or an outdated file, as for a replaced machine | A node that a borrowed machine had relieved was barred so at first. One old log in `/tmp` then failed each of the user's later jobs that Slurm put there |
| Set the outdated files aside | Chosen. The holder lists them, and the node renames those whose time of change is still the one with which they left |

To set aside is not enough for a program that starts afresh when it finds no restart file. A script can count on a node's files from an earlier allocation only if it asks for that node, so such a rerun is refused.
The list travels in the store's entry, and so is bounded. Beyond 100,000 files the node is barred instead.

## The end of a run with a node off

The launcher called the node for 5 s, probed it for another 5 s, and under ssh then waited 20 s for a login. By those timeouts, the probe now takes 2 s and the login 5 s. No timing was measured.
