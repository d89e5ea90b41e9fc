# Starved agents

**Problem.** On five cores, 160 stand-in nodes of 4 ranks took no step in a minute, and 1,000 nodes on 32 cores gave no result. The useful work of
that launch is about 40 s of CPU, so it should have taken 8 s.

All figures are single runs of `bench/scale/launch.py 160 4`, on cores of a machine that was busy with other work. Trust the counts more than the times.
Runs marked * logged at the debug level, which costs some CPU.

## The cause was not the search

We had blamed orphans that search for a parent. The logs of the collapse had 267 lines of an agent without a parent, and **63,352 lookups with directory holders**,
in a job in which no rank had moved. A call that was unanswered for half a second asked three holders, each at the price of a handshake, and again every 2 s.
An agent with over 48 connections closed the idle ones. The other end took that for a failure, avoided that holder, and shook hands with a new one.

| Option | |
|---|---|
| Cheaper handshakes, without the key exchange | Not tried. It gives up forward secrecy, and only moves the point of collapse |
| No lookups until a rank has moved | Not tried. The storm would return with the first drain |
| **A call that has its connection asks only the root** | Kept. The node that took the call redirects it, unless it dies first. The root costs no handshake |
| **A budget for the other lookups: 8, then one a second** | Kept. [We had rejected a budget](scale.md#every-pair) because stuck calls would wait. Now the root takes what is over it. It is meant for a network on which all first connects are slow, and only a unit test has met that |
| **A late tick puts the first lookup off, three times at most** | Kept. An agent that had not run for a second looked up ranks whose connection had long been made |

## Then the tree

On two cores the job now started, but its ranks then took the cores, and the root's timer of 2 s needed up to 47. Every member dropped its parent after 3 s, and the tree did not form again in four minutes.
After the node timeout, that would have stopped a job that was making progress.

| Option | |
|---|---|
| Wait while the parent's kernel acknowledges | Only reasoned about. A stopped agent looks the same, and must be replaced in seconds |
| Wait longer when one's own ticks are late | Only reasoned about. An idle leaf is woken in time while its parent is swamped |
| **Wait longer after a neighbour that was dropped has spoken again** | Kept, as `tree::Patience`. The first such mistake is free, and each further one doubles the wait, up to a sixteenth of the node timeout and 48 s. Searches and repeated questions slow down with it |

The test has 60 members whose messages take up to 10 s. Without patience, each wrote to 58 nodes in 20 s. The first version forgot a mistake after a fixed time. It then dropped a slow parent again, and members wrote to
5.4 nodes in 20 s, where a tree at rest has 2. A mistake is now forgotten only while no neighbour is slow: 2.1.

The price: for up to 12 minutes after starvation, a relay that is stopped is given up later. A node timeout under 96 s leaves no room, and there nothing changes.

## What each step gained

| | Cores | First step, s | Connections | Agents' CPU, s |
|---|---|---|---|---|
| Before* | 5 | none in 60 | 47,837 | 201 |
| The three changes to lookups, and [the root's](views.md) | 5 | 10.2 | 15,091 | 22 |
| And patience, beside builds on the same cores | 5 | 13.0 | 15,183 | 31 |
| Before* | 2 | none in 90 | 14,228 | 95 |
| The changes to lookups, and the root's* | 2 | 35, but `ferry status` then failed | 16,699 | 46 |

The three changes to lookups were not measured apart. Most of the connections that are left are the ranks' own links.
Patience was not tried with real agents on two cores: their starved keepers hold the kernel's lock on mounts, and so stall every other job on the machine.

## One agent beside 400 busy processes

These are single runs of 0.3.0 on Linux 7.3, with three stand-in nodes and `--node-timeout 20`. One node's agent was bound to a core with that load for 30 s.

| Load on its core | `ferry status`, six times | The job | A drain of that node |
|---|---|---|---|
| 400 threads of its rank | Active, in 0.3 to 0.6 s | Ended with 0 | Not tried |
| 400 other processes, each in a session of its own | Active, in 0.3 to 0.4 s | Ended with 0 | Succeeded after 28 s, about when the load ended |

So an agent at rest needs less than a 400th of a core, and this load did not make it silent. A move needs far more. No fix was built: an ordinary user's agent cannot raise its priority, and to lower that of the ranks would give their CPU to other users' processes.
