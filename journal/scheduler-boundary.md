# One boundary for schedulers

## The problem

- 18 sources in `cli` and `agent` ran Slurm's commands or parsed their output. `slurm::query` returned an empty string for a failure and for no rows alike.
  So when `squeue` failed, `ferry replace` and `ferry roll` took the node to be outside the allocation, and went on to request a second one for it.
- The launcher looked for "Invalid job id" in an error's text.
- In a job of Grid Engine or Flux, all ranks ran on one host, in silence.
- A reading of Slurm's source showed three mismatches: `enable_stepmgr`, `--ntasks-per-gpu`, and reserved nodes.
- After `scontrol reboot` of four nodes, one rebooted (22.05 without slurmdbd).

## The boundary

| Option | Verdict |
|---|---|
| A class with virtual functions | Not built. Only Slurm would implement more than one of them |
| A directory in `cli` | The root agent asks about suspensions too, and may not include from `cli` |
| libslurm, or `--json` | Not built. The library's interface changes with each release, and JSON needs a plug-in that a site may lack |
| A layer below `agent`, whose functions return a `Question<T>` | Chosen. The same question serves a loop and, through `ask`, a command that blocks |

| Files in `src` | Before | After |
|---|---|---|
| Sources that run or parse Slurm's commands | 18 | 6, all in `scheduler/slurm`. `scripts/check-layers` keeps it so |
| Files with the word Slurm anywhere | 77 | 71, of which 59 are outside `scheduler` |

The second count has hardly moved. It includes comments, messages that rightly name Slurm, the variables that `ferry srun` imitates, and 21 files
that test `Launcher::slurm`. A second scheduler that starts agents would have to turn those tests into questions.

`squeue --jobs=ID` fails in the same way for a forgotten id and for a silent controller. After a failure, ferry now asks for all ids. If that works and the id is missing, the answer is "none".

## Newer Slurm

- `sinfo`'s `%T` folds a node's state into one word, so `reserved` hid `idle`, and `drained` hid `down`. `StateComplete` gives the base state and every flag.
- With a step manager, `squeue --steps` succeeds without the steps when that node is silent. To call every such answer a failure would keep the launcher waiting for good after `scancel` of the step.
  So the list is "in doubt": no node is handed back on it, and the launcher ends only once every node has said that it has no agent.
  Only 22.05 was at hand, so the tests add `StepMgrEnabled=Yes` to the output of a real `scontrol`.
- The step manager's node shares the mark of the batch script's node, which left the job's spec unchanged. The price is that `ferry drain` gives the wrong reason.
- A real `sbatch --ntasks-per-gpu` made `srun` refuse the step of the agents, as the source had suggested. Two more variables are unset. A list of variables to keep would drop what a site sets for `srun` on purpose, such as its network.

## Reboots

`scontrol reboot ASAP` sets DRAIN on every node. The watch would drain them all at once, with nowhere to go, and never gave up the allocation's last node.
Now empty nodes go first, each spare that is back admits one more node, and the first allocation is cancelled with its last node.
That happens only for a reboot, and only with both `--hand-back` and `--rejoin auto`, since the script loses its allocation.

What failed on the way, with a real slurmdbd:

- I took the root's view of the nodes for a snapshot. It is not: a drained node reported no ranks while its destination still reported none either. The next drain
  began at once, found no room, and waited a minute. My first fix waited until the reports added up to the job's ranks, and stalled for good, since that view has only summaries.
  Turns are now chosen from a settled status, as `ferry status` gets it.
- The first test ran a program whose rank 0 keeps a file open. The test's hosts share one disk, but a rebooted one has a new boot id, and there the move was refused
  for a different file at that path. The test now runs `traffic`, and compares its output with mpirun's.

## Other schedulers

Grid Engine 8.1.9 was run once by hand, in the network namespaces of the tests. `qsub -pe mpi 3` gave two slots on one host and one on another, and the ranks ran there. A serial job ran on its host.
PBS, LSF and Flux were not run. Their variables and formats are as documented. For Flux, an instance that is not itself a job is refused, since it may be the whole cluster.
