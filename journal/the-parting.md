# The parting

## The problem

Nobody owned the time for which waves part a group. At the source it was a record of flags in `DrainTask`, which four places reset by hand. At the destination it was code with timers, which the simulator replaced by one set of gates for the whole cluster.
The simulator never ended a job during an order. So a stop left every gate closed, and a way back that kept failing was the only thing left to try.

## The design

`drain::Parting` is one pure machine with nine named states, which both nodes run. The simulator keeps gates for each node, and lets them travel with the ranks. It gives a notice or a stop in 30% of the runs that close a gate.
It demands that every closed gate has an owner, that none opens for a parted group while the job goes on, and that the job's end opens all. In 30,000 seeds, 198 gates were opened by the job's end.

## The job's end

| Option | Verdict |
|---|---|
| Bring the group together, and only then send SIGTERM | It is the only one that is right for a handler which needs its mates' new files. The whole job would have to wait for up to one copy of a node, since a handler may use collectives. That needs a new step at the root, and cannot serve a failed rank or Slurm's own signal. Not built |
| Open only a whole group, and report the held handlers of a parted one | The restart files are still lost |
| Open the gates on both nodes, and let the return merge | Built first. A second tester (a model) had all ranks write `restart.tmp`, which rank 0 renamed over the last checkpoint. The new one had a hole, the old one was gone, and no conflict showed |
| **Open a whole group. In a parted one, let opens, locks and exits pass, and go on holding renames and removals** | Chosen. Each rank can write its own restart file, and two halves that write one file leave both versions. A rank that renames its file is held there, so the old checkpoint keeps the name |

That also holds if the job ends because the other half has died. A test had demanded that the survivor's held call is never made. It now demands that it is not made before the job's end.

## Both ways in turn

[The gate's entry](the-gate.md) had rejected this, since a late recall could cross the forward move and swap the halves. Two rules prevent that.

- The source is a party to every move of either way. It takes a rank back only in the state `recalling`, and leaves that state for `parted` only when no such rank is arriving.
- The destination moves a recalled rank only while that rank waits for its group. So a recall that comes after the group is whole moves nothing.

An attempt to follow may freeze the ranks and copy all their memory. So it comes after the 1st, 2nd, 4th, 8th and 16th failure of the way back, and then after every 32nd.

## A notice

The first idea was to judge lateness from the rate of the last wave. But a wave without a free core sends far slower than the link, so a node that could be saved would have got the late signal.
Ending the waves needs no second estimate. It loses the wave under way, which is even aborted in its freeze unless it is the last.

## A wrong guess

With gates for each node, the simulator first failed in seed 6,773 with "a gated group ends on several nodes". The group had become whole, had opened, and had moved on before the source heard of its last commit.
The old single set of gates had hidden that this can happen. The check now looks at the ranks that are still behind that very gate, at each node that opens it.
