# No moving out, and no guard by a script's text

## The problem

[The late split](the-late-split.md) had two ways. A job gave its nodes up and took the same ones again. Where that was unsafe, as in a busy queue or beside a prolog, its nodes *moved out*: each was traded for another machine, with a drain that nobody had asked for.
One tester then found that steps side by side lost each other's files, and that a server lost its name. The answer was to search the script's text for `&` and for names of nodes. A helper script passes that search, and the status was still 0.

## The options

| Option | Result |
|---|---|
| More patterns for the text | They cannot see a helper, and the next tester got past them with `$SLURMD_NODENAME` and `uname -n` |
| Move out only between runs | A job of one long run, which is the usual kind, would never be protected. The names still change |
| Move a run only while the script is seen to wait for nothing else | Built in a78f188a, from the process tree, `/proc/PID/wchan` and Slurm's list of steps. Runs side by side in a helper then stayed, and `mpirun \| tee` and `mpirun & wait` moved. But it proves nothing about the machine. The same hour a tester showed four more wrong results: removed files that stay on the old node, a chain that comes back to a named node, a smaller disk, and files named after the node |
| **Stay whole** | Chosen. The commit after a78f188a and its merge deletes moving out, and that look at the processes with it |

The wrong guess was that a move is the cautious way. A script may depend on a machine in ways that nothing shows before the damage is done, and some of them lie in the user's next job.

## The cost

It is high. Without `--script-partition`, a job is now protected only if it is not exclusive, nobody waits for nodes, and the site has no prolog, epilog or job container. Few large sites are like that. Elsewhere a preemption ends the job, as under `sbatch`, and ferry says so at the first launch.
Release 0.4 moved out in a busy queue too, so its users lose that protection. `--script-partition` needs no shrink and no trade of machines, since the nodes come before the script begins. It is the way for those sites.

The text is still searched for launchers that would bypass the stand-ins. That guards no result any more, but for a question to `squeue` about the job's size. It spares a job the cancellation that the hook on `srun` would give it.

## Catching sbcast and ssh

Slurm's `sbcast` has no hook, and after the split it copies to one node and exits 0.

| Option | Verdict |
|---|---|
| `PATH`, a trap or a function | A path, a module or another shell passes them |
| A variable that makes it fail | None was found, and a script without `set -e` would go on |
| inotify on the program's file | It does not say whose process that is, and comes too late. Only reasoned |
| `LD_AUDIT` | The loader then sets up thread-local storage before it loads a program's libraries, which is known to break some. Only reasoned |
| **A library in `LD_PRELOAD` with only a constructor** | Chosen. It sees every start, before the program does anything |

I knew of two harms, and a tester [found three more](bugs/script-hook-breaks-programs.md). AddressSanitizer refuses to run behind another library, so this one turns that check off, as the ranks' library does. A container that inherits the variable but lacks the file prints a warning for each program, so the library takes itself out for Apptainer and Singularity.

## What cannot be matched

`sacct` shows `RESIZING` for every job that has shrunk. `reports/accounting-of-whole-job` shows that a plain job which shrinks itself has the same lines. A job that has not shrunk before a preemption ends with it. So no default can both protect a job and keep one line.
