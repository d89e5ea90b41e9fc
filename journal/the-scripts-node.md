# `ferry sbatch`, and the script's own node

## The problem

Under real Slurm, an owner's job asked for one node with 30 s of grace. The whole job was killed, beside its spare and two idle nodes, since Slurm preempts whole jobs. And the node of the batch script could never be freed.

## One allocation for each node

The moment of the split, and the wrapper, have [changed since](the-late-split.md).

| Option | Verdict |
|---|---|
| Submit N jobs of one node from the start | ferry would have to turn `--ntasks`, `--nodelist` and the site's defaults into nodes as Slurm does. Two scripts could each get half of their nodes, and wait for ever |
| Submit the job as it is, and split it when it starts | Chosen. Slurm reads the options, starts all nodes at once and sets the variables. A test compares those with the variables under `sbatch` |

The split has a price that was not measured. On a busy site another job may get a node between the shrink and its new allocation, and the script then waits with part of its nodes. After 15 minutes it is requeued, so that two such scripts cannot block each other for good.

The wrapper is the script's interpreter line, and ends by executing the user's script in the same process. A wrapper in `sh` would drop exported functions of bash, such as `module`. One that stayed as the script's parent would have to pass on signals and the status.

At the start of a grace time Slurm sends SIGTERM to the job's steps, and not to its batch script. That ended an agent which was just starting, as `make site` showed. So these agents ignore it, and the watch starts the drain, with the true end of the grace time as its deadline.
That left the time before the agent's first instruction, in which `env` and the dynamic linker run. An owner's claim hit it in a run of the whole suite, and the script failed with 125.
No process can close that window, since Slurm starts each task with the default actions. So a failed launch asks Slurm whether one of its members is preempted or has ended, and then is planned again, once for each of the two.
To retry only for a preemption that began after the plan would not do: the controller shows it before the node has got the signal.
Under `proctrack/linuxproc` the signal reaches every rank, which ends the job. There, the step only hands the agent's command to the batch script of its allocation, which starts it.
Detaching the agent from the step would have spared it too, but Slurm could then neither count nor suspend it.

## A busy queue

A request is younger than every job that waited when the script started, so in a busy queue the split always loses its nodes.

| Option | Verdict |
|---|---|
| Wait 15 minutes, requeue, and stay in one allocation | What there was |
| Submit the requests with the job, so that they are as old | Not built. Their number is not known then, and a job that waits for a dependency does not age |
| Judge by the reason that Slurm gives for a request | Not built. The script's second request waits for `Priority` behind its first |
| **If squeue shows waiting jobs, start at once, and move each node when another has come** | Chosen. It is a borrow with a hand-back, so no new kind of move was needed |

The price is one drain for each node, and no protection until the last request has come. An idle site keeps the split at the start, which needs no free node.
Slurm's own `srun` can still reach such a node, and might write files after they have been carried. So the stand-in keeps the roles' locks when it becomes that program.

## Should the script move?

A script that moved with its first node's ranks would always see their files, and would need no node that is never taken. That was tried first, with what ferry can do today: the script ran as the one rank of an outer job, on stand-in nodes, and started an inner `ferry run` of two ranks.

| The script was | Its drain |
|---|---|
| Between two runs | Worked. It carried 0.9 MB, and the script went on to start its run |
| In `ferry run` | Was refused: the launcher has a thread with a descriptor table of its own |
| The same, with `--accept attributes` | Was refused: a rank's keeper, which is a descendant of the script, has a mount namespace of its own |

A script is in `ferry run` nearly all the time. Its `mpirun` would have to be a stub that can move, with the true launcher and `ferry watch` in some other place that must outlast every node. Two more obstacles were found by reading, and were not tried.

- The script and the ranks would each have a private copy of the first node's files, and the script's would be outdated when the run ends. They would have to be one group of two jobs.
- The id that `sbatch` prints is an allocation on fixed nodes. `scancel`, `--wait`, dependencies and the status all need it to last as long as the script. So a node that is never taken is needed in any case.

So the script stays. By default it stays on its first node, where it sees what it sees under `sbatch`. With `--script-partition` it stays on one CPU of a service node, and all of the job's nodes can go. It then reaches local files only through `srun`.
That is a real loss: a script that copies its input to `/scratch` with a plain `cp` needs the default, and with it a first node that is not preempted.

## Files between two runs

Local files move only with ranks, and a node may be taken while the script sleeps or postprocesses. A second way to copy files would need its own rules for roots, owners and conflicts.
Instead a job of one idle rank is started on the node and drained, and its files go home to the successor. A lock for each role keeps the script's next run waiting meanwhile.
