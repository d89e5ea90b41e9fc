# Questions for real machines

None of these runs has been made yet. [The scripts](../docs/scale.md#on-your-own-cluster) are ready.

| Question | Why one machine cannot tell | Smallest run that can |
|---|---|---|
| Does a launch storm when each agent has its own core? Do 16,384 ranks start in 15 s? | Here [the storm](starved-agents.md) came from shared cores. There it would come from slow first connects, which loopback never has | `reclaim`, on 1,000 machines |
| Do 100 or 300 drains at once make one stall, at most 1.5 times that of one? | Stand-in nodes copy on the same cores, so their stall grows with their number | `reclaim` |
| Does the job outlast a tenth of its machines going silent, the root among them, a lost destination, and a rack that is cut off for two minutes? | Namespaces show it only for a few dozen nodes | `reclaim` |
| Do separate kernels, disks and CPUs refuse moves that stand-in nodes allow? | There is one of each | Any run. Each lists its kernels, CPUs and failed moves |
| What does a drain of 4 x 1.5 GB cost a job of 2,048 ranks at full rate, in raw copies? | [The last such run](large-jobs.md) capped the rate and timed no raw copy | `heavy`, on 512 machines and 20 spares |
| Do 128 nodes of 128 ranks start, get through an all-to-all and drain? | They need about four times this machine's cores to stay at 128 ranks a core | `full`, on 16 machines of 8 cores and a spare |

## The scripts

`bench/scale/run` drives a cluster from one host, with commands that switch machines off. That does not suit a site where one can only run a command on some
machines, and destroy them by hand. `bench/scale/cluster/node.py` has a verb for each step, and leaves the order to the operator.

An undisturbed twin took a quarter of the last large run. `traffic-digest` computes the digest by one loop instead, after the machines are given back.
It is written apart from the generator, so it also checks that. 500 steps of 16,384 ranks take it 10 s.

## Rehearsals

In network namespaces on six busy cores, with no Open MPI but the archive's. A machine's cable is pulled before it is killed. The times say nothing.

| Run | Size | Outcome |
|---|---|---|
| `heavy` | 32 ranks on 8 machines and 3 spares | Three drains beside raw copies; right digest |
| `reclaim` | 50 ranks on 15 machines and 5 spares | One notice, then three at once; a lost destination; three machines cut off for 20 s; right digest |
| `full` | 128 ranks as 4 nodes on 2 machines, and a spare | An all-to-all and two drains; right digest |
