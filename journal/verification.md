# Checking the protocols

A lost grant, a restart and a partition in the same millisecond will not come up in a test with real
processes, and could not be repeated if they did. So the protocols are checked twice more: by models,
in every order of events, and by a simulator, with the real code. Neither was written by the authors
of the channel, move or tree code. `make verify` runs both; `make verify-long` and `make plant-bugs`
are the longer forms.

## The models

| Model | Holds | States | Time |
|---|---|---|---|
| `spec/commit.pml` | Never two copies. The move is decided whenever source and destination can talk, directly or through the witness. With only source and witness the rank runs on, unless a grant was given | 4,286,160 | 18 s |
| `spec/group.pml` | Of two companions, never does one run at the destination while the other stays. Without the destination both resume, if either may | 29,580 | 1 s |
| `spec/flush.pml` | Once and in order, no link at a freeze and no deadlock, with two messages each way, both ranks moving and one fault | 5,001,758 | 17 s |

In the vote a message is a flag that stays set, which covers loss, repetition and any delay without
queues. Progress is not an LTL property: from every state, the model loses all messages, lets some
of the three talk, and requires a decision within four rounds. In the flush, queues of 12 overflowed
with frames for dead links, so those that the peer is bound to ignore are no longer sent.

The models are written by hand, and nothing but review keeps them true to the code.

## The simulator

`tests/simulator` runs `Channels`, `LinkRouter`, `Source`, `Destination`, `Witness`, the tree's
`Member` and [the drain](drain-state-machine.md). A seed draws 2 to 8 nodes, 2 to 6 ranks, limits small enough to be hit, and then moves,
drains and faults. Many faults are aimed at a party of a move within 200 µs of its speaking. Agents
keep nothing on disk, so a restart with old state is one that is sent a replay of old messages.

| Invariant | Seen as |
|---|---|
| 1, 3 | Every message's number, size and bytes, at the receiver; each send completes once |
| 2 | A thaw that does not belong to the rank's latest freeze; a rank that never runs again |
| 4 | The caps on copies and on calls; a storm of messages or timers |
| 5 | Drained nodes are switched off, or their port goes to a stranger, and that excuses nothing |
| 7 | A job may stop only if a host died, a destination died with a grant or with the witness, or faults outlasted the node timeout. Any other must finish within 25 s of the last fault |

It does not see the key (invariant 6), the launcher, output, signals, images, or the stream
that hands over an exited rank. The drivers in `src/agent` are imitated, not run.

1,000,000 seeds passed in 26 minutes of CPU: 3.7 million moves committed, 0.6 million aborted after
the flush began, 1.7 million drains, 10 million cuts, 0.5 million crashes, and 37,587 jobs that were
rightly stopped. They passed again at 6f12ae8.

### What it found

Five bugs, all in early-bugs.md. Four were in the tree, and two of those stopped a healthy job. The
guess had been that the vote and the flush were the risk, and the plan to fake the tree; neither the
vote nor the flush failed once. Those two bugs were at seeds 65,752 and 235,142, so the 10,000 seeds
of `make test` would have missed them: run the million after a change to the tree.

Three false alarms were the simulator's own. Its drain did not wait for a source that still needed an
answer, it named one witness twice, and it expected a verdict sooner than nodes without a launcher
give one. Each was put right to match the agent. The first storm hung the simulator itself, which is
why it now counts events.

A later review found two of those corrections too kind. A drained node was switched off later than
the agent allows, and every stopped job got four node timeouts. One with running ranks now gets two.
One is too few: in seed 1063 a draining root waits a whole timeout for a dead destination and then
retires, and its heir counts anew.

### Planted bugs

`tests/simulator/plant_bugs.py` plants 11 in the code and 5 in the models, and all are caught. The
simulator took from 1 to 6,309 seeds; the hardest was a source that takes the rank back after its
own grant, which the model finds at once. Two were missed at first. One crashed the simulator before
it could complain, and the other turned out to be harmless and was replaced by the bug it was meant
to be.

## Scale

Control messages to drain 4 ranks with 26 neighbours each: a run with the drain, less one without.
The pulses on the state streams, about 30, are left out. A broadcast to 2,047 peers would take 8,188.

| Ranks | Nodes | Drained node | Markers | Hellos, answers | Move | Directory | Tree | All |
|---|---|---|---|---|---|---|---|---|
| 128 | 33 | a leaf | 208 | 211 | 60 | 12 | 34 | 525 |
| 2,048 | 513 | a leaf | 208 | 212 | 60 | 12 | 50 | 542 |
| 16,384 | 1,000 | a leaf | 208 | 209 | 60 | 14 | 54 | 545 |
| 2,048 | 513 | a child of the root | 208 | 212 | 60 | 12 | 556 | 1,048 |
| 16,384 | 1,000 | a child of the root | 208 | 209 | 60 | 12 | 617 | 1,106 |

Fifteen nodes in sixteen are leaves. For the others the cost does grow, by about two messages for
each node below, because all of them are told their new path at once. The root was not measured.
Since the tree's fan-out became 10, node 1 of the largest job takes 589 in all, and a leaf 549.
The largest run takes 3 GB and about 4 minutes.
