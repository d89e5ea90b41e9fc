# Borrowing for a hundred nodes at once

## The problem

100 nodes that borrowed missed a notice of 30 s, which the same machines met as spares. The largest cause was [the key exchange](key-exchange.md). The rest was work that grew with the job.

| Before, for each machine | Now |
|---|---|
| A join made roll calls of the whole job, to find the root and a fresh spec | Any agent names the root, which is asked directly. No rank can be in a vacant place, so only an agent that misses ranks still causes a roll call |
| The watch fetched the spec, and made a roll call to vacate a place, in its loop | A worker settles all open changes in one round, with one roll call and one spec |
| Every agent rewrote its contact file | At most once in 2 s |
| A search doubled its calls at each closed port, and made up to 128 | It replaces such a call by one other. A storm had 20,000 to 25,000 connections, and now has about 7,000; spares take 3,100 |

A join thus makes a fixed number of calls. Two things still grow with the job: the size of the spec, and one message to each node with the new address.

| Option | Verdict |
|---|---|
| The watch enters machines itself, in batches | Not built. A process for each join may block on ssh, Slurm and name servers. With the roll calls gone, the root had entered all 100 machines 3 to 6 s after the notice, in five runs |
| New addresses travel with plain heartbeats | Not built. A placement could then name a machine that its source cannot call yet |

## What is left on one machine

With 200 agents and 100 ranks on seven cores of a busy machine, 1 to 78 nodes were still late in six runs, as the machine's other load varied. A joining agent searches its disks for stores, which takes 1 to 2 s of CPU time there, and all hundred do so on the same cores.
That was most of the 130 to 220 CPU seconds of the agents; with spares they take 29. Machines of their own would each spend a second or two, beside the move.
We ran that search at a lower priority. The one trial was slower, on a busier machine, so that is not in the code.

The question for separate machines is this. **With a core for each agent, are 170 of 512 nodes empty within 30 s if each must borrow?** It takes 682 machines of one core, and has not been run.

## The policy as state machines

The lenders decided in the middle of their calls, and nothing ran those decisions against failures. There are now three pure machines.

| Machine | Decides |
|---|---|
| `Borrower` | Which role wants a machine, and which node is spent |
| `Changes` | Whether a machine has entered or left. After a failed order only the root's own spec counts |
| `MemberRequests` | What to submit, offer, exclude and cancel, by comparing the wishes with Slurm's queue until that shows the effect |

One machine for all three was the first plan. But commands need no `MemberRequests`, since a release command is not safe to repeat, and has no queue that shows its effect.

`BorrowingModel` runs them together for 300 seeds of 20 minutes. Three calls in ten fail, hang, or succeed without an answer, and such a request may reach the queue a minute late.
No allocation of the job may be cancelled, none is released twice, every drain gets its machine, and in the end the queue has exactly the job's machines.
At seed 22 it cancelled a machine that had just joined, since the watch's spec was behind. The model has no roles' files, no second watch and no watch that dies, and `ferry keep --tend` keeps its own rules.
