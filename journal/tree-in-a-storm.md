# The tree in a storm

## The problem

A node that retired handed its children to its parent, and a root handed its place to its lowest child. In a storm those are leaving too, and may be off before the children call.
The children then waited 3 s, acted as roots, and searched. [On 1,000 nodes](cluster-runs.md) 463 lost their parent. Each new root also knew nothing of the last one's placements.

## The options

The figures count the nodes that searched for a parent, in the tree's own simulator. Of 512 nodes, 170 retire within 34 ms and are switched off at once. There are five seeds.

| Option | The lowest 170 leave | Any 170, with the root |
|---|---|---|
| Before | 118 to 273 | Up to 15 |
| Children go to the last open node on the path, or to the lowest open node, and the root appoints that one | 62 to 102 | At most 8 |
| That, and a node with too many children sheds those that are leaving, to those that stay | 0 | 0 |

**The wrong guess** was that the first step would do. But the chosen node got a crowd of children, and shed the highest, which are the ones that stay, to the lowest, which were leaving.
Those sent them back, and a child gives up when it is sent to a former parent.

Only reasoned about:

- A node could shed its children as soon as it is closed. The root must be the lowest node, so it would get them all, and shed them to nodes that hand them back.
- A retired node could stay on for a while. A reclaimed node has no such time.

## What it took

- A node that is being drained stays under a root with a higher number. Only its reply is judged so. In a search the lower root still wins, so trees merge as before.
- The next root may be deep in the tree, and the first child may call it before the old root does. So each of them carries the appointment in its first heartbeat.
- That root does not search for its first 3 s. Other nodes still name the old root, and would lead it into a cycle.

The knowledge of who stays travels with plain heartbeats, so a drain still causes no broadcast. Drains that end within a second or two of their start get no help.
In four runs of ten, some node took over a second to retire. Its confirmation was probably lost with a relay that went off, and is asked for again after a heartbeat.

## Short of CPU

300 agents with 240 ranks were bound to three cores, beside 240 busy processes, and 30 nodes were drained. There was one run with these changes and [the cheaper key exchange](key-exchange.md). The figures before are an independent tester's (a model), from another day.

| | Before | After |
|---|---|---|
| Dials a second, at most | 750 | 298, and about 30 under the load |
| From the load's end until all are in touch, s | 40 to 50 | 10 to 20 |

Under the load all agents together got a hundredth of a core. `ferry status` had no answer, and the drain exited 1; the job went on afterwards.
So handshakes no longer keep the tree down, and we did not give them more patience. No timeout helps an agent that does not run.
