# Many drains at once

The targets for a site are these. 100 drains at once stall a job at most 1.5 times as long as one, 100 jobs share 20 free nodes through 1,000 drains, and all nodes of a job are replaced within 120 s.
**All three are missed.** On separate machines the stall is 2.3 to 4.5 times that of one drain. The pool has not run at its size, and a job of 30 nodes was not replaced by one command.

## The problem

[On 500 machines](where-the-time-goes.md), 40 of 49 drains gave up waiting for the common stall, and then froze one after another. The rule that a node waits longer in a storm existed, but those drains never met it.

| Cause | The change, in 3c891036 |
|---|---|
| Only a drain with a deadline, or one that might go in waves, asked whether many nodes were leaving. Others waited for 8 s at most | The root says so in every answer that makes a node wait. That needs no new question |
| A root that had not answered yet counted as saying that there was no storm | A node waits up to 8 s for the first answer |
| One wait in vain for a snapshot also gave up the common freeze, which costs far more | The node takes its other snapshots alone, and waits once more for the freeze |
| A drain that had once been without a move went on alone for good. Every drain that borrows a machine begins like that | It holds nobody up while it has no move, and takes part again afterwards |

Each has a unit test. They were timed only together, and no benchmark has met the last one. `simulate storms` now has two stragglers among 333 drains by command, and without the first change that job stalls twice.

| Other options, all only reasoned about | Why not |
|---|---|
| Give drains by command no twins in a storm, as with notices | The stall would be the whole copy over the slowest link: 123 s in that run, where twins could have made it 15 |
| Let every drain wait for 30 s | Of two drains, one would always pay for the other's cap on its bandwidth |
| Wait for nodes that have no destination yet | They may be waiting for the machines that the others give back |
| Let all ready nodes join a freeze that has begun | A freeze reaches the root only with the next heartbeat. It would help where a straggler outlasts every wait, since the others then still give up at different times |

## On one machine

`bench/scale/at_once.py --drains 49 --mbit 100 --spread 4`, on 32 idle cores of an AMD EPYC, as an ordinary user. 242040b1 and 3c891036 took turns, and each job checked its messages and memory.
A node has two ranks of 20 MiB, which rewrite all of it in each step. The links have 25 to 100 Mbit/s.

| | Before | After |
|---|---|---|
| Nodes that gave up waiting | 41, 30, 39 | 0, 0, 0 |
| Progress lost to 49 drains, s | 12.6, 11.8, 12.0 | 11.8, 10.8, 10.0 |
| Progress lost to one drain over the slowest link, s | 8.2, 8.8, 8.1 | 8.3, 8.5, 8.0 |
| The ratio | 1.53, 1.34, 1.48 | 1.42, 1.27, 1.24 |
| Until all are drained, s | 35.5, 34.9, 35.4 | 37.7, 37.6, 37.6 |
| CPU time of the whole run, s | 943 to 983 | 1,084 to 1,098 |

We had expected a far larger gain. But every twin worked, so the freezes that came one after another were short. The case of the 500 machines, with a rank that has no twin, was not reproduced.
The ratio is to the slowest node, and would be larger to a typical one. The extra CPU time is probably that of twins, which run until the last node is ready.

## On separate machines

The question was written before the run. **When each agent has its own core, do 100 drains make one stall, and is it at most 1.5 times that of one drain?**

One machine cannot tell, because the stall of small ranks is CPU time, which stand-in nodes take from the same cores.
The smallest cluster that answers it has 205 machines of one core: 100 that are drained, 4 that stay, and 101 spares. Each node has 18 ranks of 1 MB, as in [the run that missed the target](thousand-machines.md).
Each job got four single drains, then one command for 100 nodes with the root among them, and then notices of 60 s on the 101 spares, 100 of which had those ranks by then.

Four jobs ran, with the new code at 8ffe1bd6 and the old at 50f6d604 in turn. The old one also has some work on waves that the new one lacks. Traffic went through tunnels on the machines' own cores, and processors vary by up to a factor of 2.
Three digests were right. **The first job of the new code was lost by our mistake**: after its last drain, our script replaced the agents before the job had ended. So its digest is unknown.

| | Old | New |
|---|---|---|
| The stall of one drain, as the median of eight, s | 1.35 | 1.46 |
| One command: nodes that gave up waiting | 25, 31 | 0, 0 |
| From the first freeze's start to the last one's, s | 2.1, 3.1 | 0.4, 0.2 |
| The stall, s | 6.5, 8.3 | **3.9, 3.3** |
| That, in stalls of one drain | 4.8, 6.2 | **2.7, 2.3** |
| The longest freeze of one rank, s | 4.6, 5.4 | 3.8, 3.2 |
| The last node is drained, s | 13.3, 15.8 | 18.5, 17.0 |
| The moves' control messages, in thousands | 31, 83 | 149, 98 |
| Notices: nodes that gave up waiting | 46, 18 | 0, 0 |
| The stall, s | 7.2, 5.3 | 4.4; and two, of 1.9 and 4.6 |
| That, in stalls of one drain | 5.3, 3.9 | 3.0, 4.5 |
| The last node is drained, s | 10.6, 8.7 | 11.1, 13.4 |

**The stall of one command is now the freeze of its slowest pair of machines.** The median rank was frozen for 1.5 to 2.0 s, and nine in ten for under 2.5 s. No rule for waiting can shorten that. It takes a freeze that needs less CPU time, or a choice of spares by their speed.

**Notices have gained little or nothing.** In both new jobs the first freeze came 1.5 to 2.6 s before the median one, although no node said that it gave up. In the first, one node's short probe put its copy at 56 s, so it took its deadline for near; the real copies took under 3 s.
The early freeze in the second job was not traced. Drains confirm such an estimate with their own streams only before they warn the ranks. To do so before an early freeze too is left to try.

**The lost progress shows no gain.** It was 9.1 and 4.6 s for the old code's commands, and 6.6 and 15.0 s for the new one's. For the notices it was 6.1 and 4.8 s, against 8.1 and 18.3 s.
In the second new job the host took over 80% of one destination's core in many seconds, and steps took 3 to 12 s also between the two storms. Two jobs of each kind cannot tell that noise from a cost of the longer wait.

With either code the command returned 7 to 8 s after the last node was drained, and agents lost their parent about 100 times. [That is known](cluster-runs.md#why-many-drains-stall-for-so-long), and is not mended.

## A shared pool

`bench/scale/shared_pool.py` has not run on an idle machine, or with 1,000 nodes. These are rough runs on three cores of a busy one. The simulator has one job and no borrowing, so it cannot tell.

| Jobs | Nodes each | Free nodes | Outcome |
|---|---|---|---|
| 4 | 4 | 2 | 16 drains in 28 s, and then all nodes of one job in 6 s. Every job ended right, and the pool was whole |
| 100 | 2 | 20 | **21 of the first 45 drains failed**, and the run ended. The cores were far too few: in the one that we read, an inspection took 18 s, and the destination was silent for 8 s |
| 1 | 30 | 20 | **One command for all nodes left some of them undrained**, in three runs of three. The code from before these changes did the same in two of two |

The last row is a bug. Several drains are sent to the same borrowed machine, probably because each new root knows nothing of the last one's promises, and all but one are refused for lack of a slot.
`DrainTask::waits_for_machine` takes any refusal as a sign that another machine would be of no use either. So a drain that has lost such a race gives up once no slot is free, and its ranks run on where they are.
A trial in which a refusal with `RetryPolicy::free_slot` does not count there replaced all 30 nodes in 13 to 15 s, in three runs of three. But three more runs, side by side on the same cores, had not ended after 80 s, and their logs were not kept. The trial has no test, and is not in the code.
Drains with a deadline do not give up, by the code.

## A command that does not return

Once, with 300 starved agents, a drain of 30 nodes had not returned 100 s after all were drained. Its logs are gone, and we could not repeat it.

The code had one wait that fits. For each drained node that no longer answers, the command writes a hold and has it confirmed by several roll calls of the whole job. If any agent misses those, that takes 15 s, and it did so for one node after another.
Since 8ffe1bd6 all holds are confirmed together. In rough single runs on 64 nodes, a drain of 15 nodes that were off took 0.8 s where it had taken 1.8.
With one agent stopped, four such nodes took 16 s and 17 s, since the old command refused the other three at once when that agent was out of touch. So the long wait needs agents that are in touch and slow, and no run has shown it.

Our attempt to repeat it found something worse. With 240 ranks that never sleep, and 300 agents, on three cores of a busy machine, the tree fell apart when the drain began. It had not formed again after four minutes, and no node was drained.
Agents logged about 130 failed connections and changes of parent a second, most often for a handshake that was not answered in time. [Patience](starved-agents.md) lengthens the tree's waits, so the handshake's is the next to look at. That is not mended.
