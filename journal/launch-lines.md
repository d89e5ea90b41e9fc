# Taking other launchers' lines

Of 32 launch lines from the public scripts of ten ocean and climate models, 14 worked, 14 were refused with no hint, and 4 meant
something else in silence: `-N` counts nodes for srun and ranks for mpirun, for one.

## One parser, or one for each launcher

| Option | Outcome |
|---|---|
| More options in CLI11 | It cannot do `-np`, two values, or options that belong to one part of a line. Only reasoned about |
| Run the real launcher on a program that prints its place, and copy the result | Exact by construction, but it needs the launcher on every node and doubles the start. It says nothing of where a rank belongs after a move. Only reasoned about |
| A table for each launcher, read by one small reader into neutral options | Chosen. A row is a name, and a handler or the advice. ferry's own options still go to CLI11 |

mpirun's and Hydra's options share a table, since no name means two things in them. srun needs a command of its own: `-N`, `-c`, `-x` and `-H` all clash.

## Measuring the launchers first

I ran about 190 lines under Open MPI 4.1.4 and 5.0.11, MPICH 5.0.2 and Slurm 22.05 before writing any rule. `HWLOC_SYNTHETIC` made 16 CPUs look like two sockets,
and an ssh that only changes the host name gave several nodes. The comparisons are now `test_like_launchers.py`. My wrong guesses:

| I assumed | Found |
|---|---|
| Open MPI 5 binds as 4 does | With 4 ranks, 4 binds to NUMA nodes in turn and 5 to consecutive cores. 14 of 41 lines differed, so they are two dialects |
| Open MPI 4 binds to sockets by default, as its manual says and ferry did | To NUMA nodes. It showed only once a socket had two |
| `ppr:2:socket` binds to the socket | Under 5. Under 4 it takes the default for the job's size |
| `-wdir` is global under Hydra, as its help says; `-x` is global under mpirun | Each belongs to one part |
| An app file has a shell's quotes | Quotes are plain letters. In srun's file only single quotes count |
| srun's `--ntasks-per-node` fills nodes in turn | It is only a cap, and is dropped if it does not match `-n` |

A later check ran the lines for several nodes under Open MPI 5 and Intel MPI 2021.18 too, which had been assumed to follow Open MPI 4 and MPICH there. Open MPI 5 gives the
first part's `-x` to all parts. Intel's `-f hosts -n 256` fills each host's cores, where MPICH deals ranks out one by one, and so had ferry.

Not copied: Hydra restarts local rank numbers when a host file names a host again later on. Open MPI 4 deals `--map-by node` on `a:1,b:4,c:4` as a, b, c, b, b.

## Equal blocks, or the launcher's default

`ferry run -n N` has always made equal blocks, and scripts depend on that. mpirun fills each node first. Changing the default would break the one,
and keeping it in silence the other. So the planner works out both, and a note appears only when they differ. They agree when the ranks fill the slots, which is the usual job.
`--emulate` takes the launcher's default, and the stand-ins give it.

## What binding means after a move

| Option | Why not |
|---|---|
| Keep the CPU numbers | They may be taken, absent, or on another socket at the destination |
| Any free cores of the same count, as before | A drain onto an empty spare scrambled the order, as ranks arrive in any order. Neighbours that shared a cache no longer did |
| Bind all of the node's ranks anew | It moves ranks away from their memory, for the sake of one that arrives |
| A row of places for each node; a rank takes its own, or else the next that is free | Chosen. One rule serves the launch, a move, stand-in nodes and other jobs on the machine |

All four launchers' rules fit one pattern: a unit (core or thread), so many for a rank, taken from the objects of one level in turn, and widened to the objects of another.
A launcher is then about ten lines of defaults.

The topology comes from sysfs, in 70 lines, and not from hwloc. An agent must run in any container that has the program's MPI, and so links nothing that it can do without.

## Containers

The prefix goes round the agent, since a rank that makes a mount namespace of its own cannot move. Both runtimes worked at once, with two surprises:

- bubblewrap stays as the agent's parent and passes no signal on. After a failed launch, agents lingered for their 40 s. The launcher now signals the process group.
- A rank's environment comes from the launcher, which has never seen the image's `PATH`. Taking all of the agent's variables would also bring in the agents' own Slurm step, and
  Open MPI would then look for srun's PMI. So only new directories in `PATH` and `LD_LIBRARY_PATH` are taken.

## chgrp

A user namespace without root can map one group. The others still give their rights, but `chgrp` to one fails with `EINVAL`. `newgidmap` maps only ranges from `/etc/subgid`.
Having the agent make the call would need every form of `chown` intercepted, and `stat` would still show `nogroup`. So at first `ferry check` named the groups and two ways round. Now [a process outside the namespace](groups-and-acls.md) answers both.

## gdb

Root's `gdb -p` always worked, which hid the problem. gdb reads the files of a process in another mount namespace by `setns`, and an ordinary user gets `EPERM`.
The namespace holds the rank's `/proc` and `TMPDIR`, so it must stay. A file in `/etc/gdb/gdbinit.d` would need root, and would apply to every process. So the modules carry a stand-in that sets the sysroot
to `/proc/PID/root` for a rank, and changes nothing for any other process.
