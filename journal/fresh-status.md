# A command's effect shows in the next status

## The problem

In one run of `make test`, a node was `draining` after `ferry undrain` had returned. That node was the root, and a root samples itself for each status, so its own answer cannot have said that.
The command asks a second agent after 0.1 s, and that one answered after 0.5 s more from its copy of the root's table, which is up to a heartbeat old. Stopping the root for a second gives the same wrong answer.
What held the root up in that run is not known.

Reading the path showed more of the kind. Each was a short wait that ended in old data without a word:

| Slow | For | Gave | Now |
|---|---|---|---|
| The root | 0.6 s | Another node's old copy | The copy is given only after 10 s, or if the job is ending |
| A node, after `undrain --here`, `cancel --here`, `drain --here --no-wait`, a move or a failed drain | 0.3 s | Its state before the order, which had not waited for the root | Every order is answered once the root has confirmed the report |
| The root, during an undrain of the former root | 0.3 s | `drained`, since the node had only asked itself | A new root's own word counts once it sees every rank |
| A destination, or a relay above it | 0.3 s | The new node with the old pid | The status waits while a node in touch has not listed a rank that it was handed |
| Any node | 0.3 s | A history without its last events | The history repeats the roll call until all have answered |
| The root | 0.1 s | The history of another node; a refused `ferry replace` | The root gets 3 s before others are called |
| Nobody | | A history without an event that fell between a heartbeat and its reply | The node no longer forgets what its parent has |

## Options

| Design | Verdict |
|---|---|
| Every status waits for a whole roll call | Simplest, and covers all but the last two rows. But one silent node among 1,000 would make each status take 3 s in place of 0.3 |
| The root confirms an order only when its two copies have it | Keeps a status quick while the root is silent. But a drained former root keeps an old copy too, and each order would depend on three nodes |
| **Orders wait for the root, and only a root answers** | Built. The question is the `Confirm` of a retiring node. It replaces a loop that fetched a view of all nodes |

## What it costs

- A status that begins just after the root has fallen silent takes up to 8 s, where it took 0.6. One that began 3 s later already took 5.
- A move or a failed drain returns one round trip to the root later. No order waits for that for more than 3 s.
- A status of a job whose nodes all answer sends the same messages as before.
