# Launching a job

All figures are from one machine with 32 cores that others kept at a load of 20 to 90, so they are
upper bounds and do not compare with each other finely.

## All nodes or none

A launch fails for dull reasons: one agent of 512 is down, busy, or has another key. And a node that
restarts in mid-job is offered the job again, when it must not start its ranks a second time.

Options, only reasoned about:
- One round, each agent starting its ranks when it hears of the job. A failure then finds ranks
  already running, perhaps truncating the output files of the last good run, and a repeated message
  starts a rank twice unless agents keep state on disk.
- Two rounds over the mesh. The mesh may lose and repeat messages, so reservations need expiry and a
  cancel message, and a late "start" can still reach a restarted agent.
- Two rounds over one tree of connections that stay open in between. Chosen. A reservation is its
  connection: dropping it cancels the whole subtree, and "start" cannot arrive anywhere else.

A neighbour that has started may call before "start" has arrived. Turning it away would cost a retry
on many launches. But nobody calls before the launcher has decided, so the call counts as "start".

Deadlines grow with the depth below a node. With one deadline for all, the launcher would time out
first and blame the healthy node at the top of a silent one's branch.

`ferry run --local K true`, start to exit, three runs each:

| K | 1 | 8 | 64 | 512 | 1,000 |
|---|---|---|---|---|---|
| seconds | 0.06 | 0.11 | 0.27 to 0.28 | 1.2 to 1.5 | 6.0 to 7.1 |

I took the jump at 1,000 for the launcher's 5 s wait for lingering agents. Wrong: the debug log showed
1.3 s from "start" to exit. The rest goes before that, in starting the processes, and the load was 53
then, against 21 for the other columns. I did not take it further apart.

Ranks were first started in one go. With 256 of them on two cores that held the agent's loop for
7.2 s, with no heartbeat. They now start in turns of 100 ms; the same job runs with a node timeout of
2 s, and `ferry status` answered in 0.5 s meanwhile.

## ssh

The agent goes into the background once it has printed its port, and ssh ends. The launcher runs 64
at a time. Against real sshd, 512 addresses on 8 servers, start to exit of `hostname`:

| hosts | 1 | 64 | 512 |
|---|---|---|---|
| seconds | 0.37 | 1.2 | 4.7, 4.7 |

That is well within the 15 s for a launch, so I did not build agents that start agents, as mpirun
has: it needs logins from node to node, which many sites bar. Keeping each ssh open would give every
agent a lifeline, but costs 512 processes, and the job must outlive the launcher anyway. The price: a
launcher that is killed in mid-launch leaves agents that cannot tell that from a slow launch. They
waited five minutes at first. Now they wait 40 s, and a launch that takes over 10 s reminds them.

## Slurm

One step with `--no-kill --kill-on-bad-exit=0`, and not one step a node, which would put 512 sruns on
the batch host. I doubted that one step survives the loss of a node. Under Slurm 22.05 it does, both
when the node is set DOWN and when the job is shrunk. What it costs: once a node has left the step,
`sstat` prints no rows for that step. Before that it lists a moved rank under its new node.
One step a node was not tried. srun itself [does not survive every fault](bugs/srun-aborts-for-drained-node.md), so it is ended after the launch.

`--cpu-bind=none` makes srun print a remark on clusters without a task plugin, and `--quiet` does not
silence it. It stays, since an agent bound to one core would confine all its ranks.

The watch on node states first ran in the launcher, and died with it. In the root agent it would have to
follow the root, whose own node may be the one wanted back. So it is a process beside srun, `ferry watch`.
If that host goes, so does srun.

## Slots

mpirun gives a host that states no slots its core count, and Hydra no limit. ferry follows Hydra. By
mpirun's rule a job that fills its nodes could move no rank except to a spare, and the operator would
learn that only when a node is failing, for a limit that nobody had asked for.

## Binding

mpirun assumes that it has the node to itself, so two jobs, or two stand-in nodes, take the same
cores. They need a claim that all can see. Reasoned about: lock files need a directory that all users
can write, and leave litter; abstract socket names are not shared between network namespaces. A lock
on one byte of /dev/full has neither fault, and ends with its holder. The default is mpirun's, a core
for up to two ranks and otherwise a socket, so that threaded programs see as many CPUs as they do there.

## Wrappers that drop the preload

libferry.so keeps itself preloaded through `exec`, but cannot enter a static or setuid wrapper. Behind one that
clears the environment, MPI ran each rank as a job of its own, with status 0. Only the last option was built.

| Option | Why not |
|---|---|
| Fail a rank that exits without `MPI_Init` | `ferry run hostname` and `./model --help` are legal |
| The same, if an argument is an MPI program | So is `ldd ./model`; and the error would come after days of wrong work |
| `/etc/ld.so.preload` in the rank's namespace | Needs a cover over `/etc`, and a container has its own |
| Trace every `exec` | A traced process cannot be frozen by the agent, and loses setuid |
| Look at the mappings of the rank's descendants until `MPI_Init` | Chosen. The pause is a quarter of the rank's age, from 5 ms to 1 s |

It caught 20 of 20 runs of a program that only starts and ends, under each of the four MPIs.

## Manuals

Man pages and completion are made from `--help` at build time; the test takes the flags from the
source instead. The pages were first written for scdoc. Trying the Spack recipe showed that Spack has
no such package, so they are plain roff now. With Spack 0.23 and Debian's libraries as externals,
`spack dev-build` takes the recipe to an installed ferry that drains a job; Spack 1.0 is untried.
