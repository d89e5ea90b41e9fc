# Silence is not death

## The problem

A switch that dropped every packet for 150 s ended a healthy job, which ran on under `mpirun`. The node timeout was 60 s, and it was
fixed at the launch. Four smaller faults came from the same tests:

- A node that hung for longer than the timeout woke after its job had stopped, called it running, and took the standing agents again.
- After an outage that had ended the job, spares refused a restart for two more minutes.
- After a reboot of the launcher's host no node returned by itself, since `ferry watch` had died with it.
- A health command that failed everywhere for 6 s closed every node until `ferry undrain`.

## Options for the timeout

| Option | Outage of 150 s | A host's agent is killed | Verdict |
|---|---|---|---|
| 60 s, as before | The job stops | 63 s, unless the launcher is the agent's parent | Ends jobs that `mpirun` keeps |
| 900 s and nothing else | Survives | 903 s, by the code | Wastes a quarter of an hour of all nodes, and multiplies every wait that derives from the timeout |
| 900 s, with proofs of death and a brief timeout | Survives | About 6 s: the test takes 7.0 to 7.5 s with its launch | Chosen |

A job of 8 ranks on 6 nodes then outlasted a switch that was down for 870 s, and went on within 2 s of its return.

The tree and the agents derived other waits from the timeout. With 900 s a cut-off spare would have stayed busy for 45 minutes, SIGTERM to all
standing agents would have ended the job after 15, and the search for a parent at 1,000 nodes would have probed 8 nodes a second for 32.
A destination would have stayed booked for 15 minutes by a source that had gone elsewhere. These now take the brief timeout, the node
timeout but at most 60 s. For timeouts of up to 60 s all these waits are as before.

## What proves a death

The search for other trees already dials every node that is out of touch. When such a dial fails, the root sends one Ping. That
needs no timer of its own, and a healthy job sends none.

| Answer | Proof? |
|---|---|
| None, or a host that cannot be reached | No |
| An agent that does not serve the job | At once |
| A reset, or an agent with another key | After 5 s of nothing else |
| ICMP's "port unreachable" | No |
| Slurm's DOWN, through `ferry watch` | At once |

My first design took one `ECONNREFUSED` as proof. Two reproducers have a firewall that refuses the launcher's calls for 30 s, and that
showed three things. The default `reject` of iptables and nftables gives the same error number as a closed port; the socket's error
queue tells them apart. One reset can be forged, hence the 5 s. And a launcher that all nodes refuse must not speak for the job: it exits
with 125 and stops nothing, and under Slurm it asks only Slurm. A firewall between nodes that answers with resets for over 5 s still
counts as a death. It resets the connections of `mpirun` too.

A dead host does not prove a lost rank, which may have moved just before. The old rule needs every other node to be in touch, dead or
long gone. With 900 s, one powered-off spare would have turned a certain loss into the full wait. So a rank that was last seen on a dead
node, in no move to a silent one, gets the brief timeout.

That rule was wrong at first. A part of the job that is cut off knows most ranks only by their first nodes, or by old rows that its
children pass up. A node that was drained and rebooted days ago refuses calls, so that part would have killed its own ranks one minute
into an outage. The rule now needs a row that the root saw in touch, or had in a fresh copy of its predecessor's table.

## A job's end

| Option | Verdict |
|---|---|
| Count a node's own pause against its timeout | Ends a job that was suspended as a whole, if its nodes wake one by one |
| Take the missing contact file as the end | Users remove that file, and nodes need not share it |
| Standing agents remember their endings, and answer a Ping with them | Chosen. One answer is enough |
| Agents of one job are gone, so their ports refuse | Chosen too. It needs an answer from every node |

A part that has slept, or has no rank, and finds all others gone leaves without waiting for a launcher. It does not restore the contact file on
what it knew before its pause, which was how the dead job came back. If a node is switched off and no agent stands, the woken node
still waits out the timeout, but no command finds it through a shared `FERRY_HOME`.

## Changing the timeout

The setting has a version and travels with the facts that only grow, up and down the tree. Keeping the heartbeat of the launch
looked simpler, but a returning agent would then have needed both values, and with a slower heartbeat than its parent expects it is
dropped again and again. So all of `Timing` follows the setting. A node that is cut off cannot learn it, and the command says so.

## The watch

`ferry attach` cannot know whether the first launcher's host still runs. Letting the newest watch replace the others would hand the duty from a
batch host to a login that may soon end. So each watch claims the duty every 5 s, a claim lasts 20 s, and a watch that is declined for longer exits.
A watch on the root would need no `ferry attach`, but nodes may have no ssh to each other; it was not built.

## Health

A node opens after 60 s of passed checks, and the time doubles with each relapse, up to an hour. An operator whose `ferry drain` has exited 0 may
switch the node off at any time, so any other order to close it keeps it closed.

## Files

One function reads host, app, rank, exclude and multi-prog files. It drops a byte order mark, and refuses zero bytes and over 16 MiB.
Of 31 variants of three samples, those with only CR as the line end were rejected for host and rank files, and an empty app file got a message
that did not name it. Both are fixed. UTF-16 is refused with the fix in the message.
