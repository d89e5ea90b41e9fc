# Choosing among networks

Everything went to the address that a host's name leads to. At most sites that is the management network, and the
fast one has another name or none. A second link stood idle in a drain.

## How an agent learns the paths

| Option | |
|---|---|
| Each agent's addresses go up the launch tree, and all of them down with Start | No handshakes later. But an agent may start on a peer's call, before Start has come, and a restarted node may have other addresses. Not built |
| The launcher asks every agent first | Slows every launch by a connection to each node. Not built |
| Find out while the first link runs on the listed address | That link would stay on the slow network for days. Not built |
| **Ask each node when it is first needed, and wait** | Kept. One handshake for the question and one for each other network, once for each pair of nodes and direction. A node with one interface asks nothing |

A shared subnet proves nothing: bridges for containers have the same address on every host, and two fabrics may use one
range. So a path counts only if the right node answers there, with the job's key. Speeds are the drivers' own.
Measuring them would load every pair of nodes at the start of a job.

Control messages stay on the listed address. They are few, and the tree, the votes and the detection of cuts then
know only one network. The price is that a node is lost with that network, even if another would reach it.

## Striping

A move's streams take batches from one queue, so it is enough to dial them over different paths. Each path gets two
streams or more, and a slower path just takes fewer batches. Messages are not striped, since a channel keeps its order.

The pre-copy's pace is four fifths of all paths together. So it may fill one link while another has room.

## A network that fails

A move's heartbeat takes the listed address, and would go on. TCP itself gives up a stream only after a minute, and before that
ferry would blame the MTU. So while a move or a dial needs a path, the agent connects over it once a second. The kernel
answers that even for a starved agent. A path has failed if a connect takes over 3.2 s while one to the listed address succeeds.

The move is then aborted and tried again. Going on over the other paths would need an acknowledgement for each batch, and
a way to replace the first stream, which also carries the image. A failed network is too rare for that.

`--interface` does not forbid the listed address as a last resort. A slower job is better than a stopped one, and the user is warned.
The exception is [a tunnel](bugs/tunnel-bypassed.md). A network can also fail [while it takes connections](bugs/second-network-half-dead.md).

## Measured

The row `two-links` has two links of 10 Gbit/s, and T was 5.03 to 5.08 s on one of them. In nine drains on an idle machine the job stood still for
2.62 to 2.77 s, which is 0.52 to 0.55 T. The medians of the progress lost in the three jobs were 0.59, 0.55 and 0.54 T. The first misses
the row's 0.55 T; its sham read 0.39 s. No real network card was at hand.
