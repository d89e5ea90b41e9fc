# The late split

## The problem

`ferry sbatch` promises an unchanged script. Testers modelled 53 situations on public reports and scripts, and 26 failed, most with no fault at all. Nearly all had one of two roots: the job shrank before its script began, and the script ran through a wrapper.

Moving out, which this page chose for some sites, [has since been deleted](no-moving-out.md).

## When the job shrinks

| Option | Result |
|---|---|
| Before the script | What there was. Modules, `sbcast`, farms and `squeue` all meet a job of one node |
| Never: the script on one node, as with `--script-partition` | Right for arrays and `sacct`. But modules and farms still fail, and two such scripts can wait for each other in a busy queue |
| Only at a preemption | Tried by hand. The owner got its node, but the job still ended as `PREEMPTED` |
| At the first launch, always by moving out | With three nodes and one free, a preemption at 25 s still ended the job. Every healthy job would pay a drain for each node |
| **At the first launch: in place, by moving out, or not at all** | Chosen. A shell model passed 30 of 31 cases on Slurm 22.05, and 10 of 10 on 24.11 |

The price is that a preemption before the first launch ends the job, as it does under `sbatch`. No shrink spares an array, and Slurm records each size, so `sacct` shows `RESIZING`.

The first launch does not split the job itself. It hands a lock to a process of its own session, and waits for that lock. So `timeout mpirun` cannot leave a job half split, and launches side by side see one decision.
That process must not keep the launch's standard error, or `mpirun 2>&1 | tee` would never end. It opens the job's error file.

## Prologs and epilogs

Slurm frees a node at a shrink, and runs the job's epilog there while the next job starts. It does not show that.

| Option | Verdict |
|---|---|
| Wait until `/proc` on the node has no epilog, and look for the job's files before the shrink | It saw the epilog on both releases. But an epilog that has not begun, or that has become another program, looks like one that has ended. Not built |
| **Move out, and never take those nodes again** | Chosen. It needs no proof |

So a site with a prolog or an epilog protects a job only once other nodes have come. A full site has waiting jobs, and would move out in any case. The loss is on a site with no waiting job and too few free nodes.

## Keeping the stand-ins first

| Option | Verdict |
|---|---|
| Only `PATH` | A module undoes it. The job then runs whole, which is right but unprotected, and most scripts load a module |
| Exported functions `mpirun` and `srun` | The first plan. But `timeout mpirun` passes them by, and after `mpirun &`, `$!` is a subshell, which the usual `kill -USR1 $!` would end |
| **A `DEBUG` trap from `BASH_ENV`** | Chosen. It mends `PATH` before each command, so every way to start a program works |

It costs about 18 µs for each command: a loop of 200,000 assignments and tests took 7.6 s for 0.34 s, on a busy machine. A script whose commands are programs does not notice that.
The trap is set only in the script's own shell. An application's wrapper or a container that puts its own MPI first means it.

## Slurm's own launchers

`SLURM_PROLOG` makes srun run a hook once it has made a step. Before the split, a step on another node keeps the job whole. After it, the hook cancels the job, since a status would let most scripts go on to a wrong result.
Open MPI discards the standard error of its srun, so the first version cancelled the job without a word. The hook now writes to the job's file.

A cancelled job is worse off than under `sbatch`. So the script's text is searched for what would lead there, such as a launcher's path. That is a guess, and it may only ever keep a job from a split.
For `sbcast` the first plan was to cancel too. But a step with one task on each node, which reads the file from its input, does the same work and follows the roles.
