# The launcher's rules are data

ferry took the options of four launchers, and then ran every job by one rule. A tester's list of [small differences](bugs/small-differences-from-launchers.md) held three that lose data in plain use:
a background command was killed with status 0, a killed rank lost its printed lines, and `ferry srun -t` cut a checkpoint short. Others ended or hung healthy jobs.
Each had been left because "the agents would need the launcher's rules". Now they have them: `protocol::LauncherRules`, which `cli/launch/rules.cpp` fills in once. No agent knows a launcher's name.

## What the launchers do

Measured with small scripts beside Open MPI 4.1 and 5.0.11, MPICH 5.0.2, Intel MPI 2021.18 and Slurm 22.05.

| | Open MPI 4, 5 | MPICH | Intel | srun, `cgroup` or `pgid` | srun, `linuxproc` |
|---|---|---|---|---|---|
| Standard output | Terminal | Pipe | Pipe | Pipe; terminal with `-u` | The same |
| `(sleep 3; touch f) &` | Waits | Waits | Waits | Kills it at once | Waits |
| The same, with `>/dev/null 2>&1` | Returns at once; it lives on | Waits | Waits | Kills it at once | Returns at once; it lives on |
| One of two scripts exits with 3 | Ends the job | The other finishes | The same | The same; highest status | The same |
| One of two scripts gets SIGKILL | Ends the job | Ends the job | The other finishes | The other finishes | The same |
| The reader goes | Aborts with 1 after ten more writes | 141 | 141 | Runs on, status 0 | The same |
| SIGQUIT | Dies | Passes it on | Passes it on | Kills the step | The same |
| `atexit` handlers that finished after `MPI_Abort`, of 9 | 0 | 0 | 0 | | |

Three earlier beliefs were wrong. Not all four let a redirected command finish: Slurm's default kills it. Hydra does not leave it behind either, but waits, because the command inherits more descriptors than 1 and 2.
And MPICH's `mpiexec` wins the race against a handler of `atexit`, at least on a busy machine.

The row of the reader first said that Open MPI runs on. That was measured with four lines, and so `ferry run yes | head` never ended.
A second reader (a model) printed a line every 0.2 s: both series finish jobs of 3 and 8 lines, and abort those of 14 and 40, series 5 at line 13. srun does finish one of 30.
The rule is now a count of dropped writes. The status stays 141, which a script can tell from a failure.

## A command in the background

Under `mpirun` the launcher returns and the command lives on. A post-processor and a monitor that never ends leave the same traces until one of them ends.

| Option | |
|---|---|
| Let the keeper outlast the job | Chosen in the end. It was first rejected without a try, for the four reasons below |
| Always wait | Loses no data, but a wrapper's `vmstat 5 >log 2>&1 &` then holds the allocation until its time limit, and the script never saves the result |
| Wait for those that use CPU, or that ignore SIGHUP | A guess. A monitor does both |
| Kill after 5 s, name it, and exit with 125 | Chosen first. A script with a forgotten monitor then failed where `mpirun` gives 0. It stays only for a rank that has moved to another machine |

A second reader (a model) rejected the first choice, since the exact option had not been tried. Only one of the reasons against it held:

| The fear | What a try showed |
|---|---|
| Under Slurm the step's end kills the keeper | It kills `mpirun`'s leftovers too, except on the script's node, where `mpirun` needs no step. There the agent closes its port and waits for the keeper, and the launcher leaves that step alone (`control/daemon-under-slurm`) |
| A drain could not confirm the node | It is refused by name, as for a keeper that hangs (`process/daemon-of-exited-rank`) |
| A moved rank's later writes would be lost | True. With 7734840e such a command lived on, the job ended with 0, and the first node never got its file (`process/daemon-of-moved-rank`). 97d36f06 removed that |
| The answer would depend on whether the rank had moved | Only the status does, and the message says why |

For a moved rank, the files must be home when the launcher returns, and the command writes later. To wait for it hangs on a monitor. So that kill is a limit. A second reader (a model) has checked this, and notes that it also fails a job whose command would have written only to a shared file system. Nothing shows that beforehand.

That reader found a fault in the kept step. Slurm lists it for all its nodes, so a later job of the script could hand none of them back (`control/hand-back-beside-daemon`). The launcher now notes that step as ended.
With `--rejoin auto` the search for lingering steps would also have cancelled it, and the command with it. That search is now left out.
Python's `multiprocessing` with all three ways to start, a serial tool that starts Open MPI alone, and `exec > >(tee log)` all end with 0.

Under Hydra's rules ferry waits exactly as Hydra does. The first idea was to look for the agent's socket, which all processes inherit. But ferry's wrappers keep that open through `close_range`, so a daemon has it too.
The rank gets one more pipe instead, as descriptor 112, and lasts while that has a writer. It is an external descriptor like the output, so a move needed no new code.

## The terminal

| Option | |
|---|---|
| A wrapper of `isatty` that lies to Python | What there was. Perl and C's stdio ask the kernel themselves |
| A terminal for every job | `ls` would print columns under srun, which never did |
| A terminal where the launcher gives one | Chosen. The wrapper is gone. Python under Hydra and srun buffers by block again, as it does under those |

A master differs from a pipe in four ways, and each needed a line:

- A read gives at most 4 KiB, and `FIONREAD` counts only those, not what waits behind them. A freeze that trusted it would lose output. The agent reads until `EAGAIN`.
- It holds far less than a pipe's 64 KiB, so the pacer's mark for bulk output, 16 KiB, might never be reached. It is 2 KiB for a terminal.
- The end is `EIO`.
- The agent may lead a session, so it opens the slave again only with `O_NOCTTY`.

The slave was first opened by `TIOCGPTPEER`. That leaves `O_CLOEXEC` among the open file's flags, where `/proc` shows it for every descriptor. So after a move, each program that a wrapper started had no output.
The new cases missed it; `process/drain-after-first-process` found it. The slave is now opened by its name.

The settings and the size travel with the descriptor. A controlling terminal is refused, since only a session's leader could take it again.
It costs a rank that floods its output: 200 MiB took 2.1 to 2.6 s through the terminal, 1.1 to 1.3 s through a pipe, and 2.4 to 2.7 s under `mpirun` (three runs each, on four busy cores).
A node without a free terminal gives a pipe, as `mpirun` does. To refuse would end jobs that `mpirun` runs, such as thousands of ranks on one machine.

## `MPI_Abort`

One change ends two bugs. The caller only writes MPICH's request to the PMI thread, which allocates, writes the streams out and tells the agent. The caller then calls `exit` itself.
The other way was `exit` on a new thread, with a deadline. But handlers expect the thread that owns their data, and the agent's SIGKILL is a deadline already. The rank ignores SIGTERM meanwhile.
The streams are written out first, since a handler that calls `MPI_Finalize` may hang.

## Reading a line twice

What `-x` or a second `-n` means depends on whose line it is, and only the whole line tells that. So `ferry run` reads it once to choose the launcher, and again with that known. A file of parts is read once, as it may be a pipe.
That also keeps Open MPI's variables out of Hydra's lines.

## Heterogeneous jobs

| Option | |
|---|---|
| Refuse a line with several parts | Safe, but coupled models are what such jobs are for |
| A step in each component, by its own job id | Slurm refuses: "Job not heterogeneous job leader" |
| One step with a part for each component | Built first. But its components race for srun's input: of four lines, one got the first and last, and the other the rest. The agents' keys come that way |
| A step in each component, by `--het-group` | Chosen. All their tasks have the leader's `SLURM_JOB_ID`, so no agent takes itself for one of a second allocation |

Hand-back and second allocations know one allocation's nodes and options, so they are refused by name.
