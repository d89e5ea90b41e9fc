# Proof, not signs

## The problem

Seven known bugs had one cause: the job took an ambiguous sign for proof. Silence, an error or an empty table must never count as "dead" or "done".

| The sign | Was taken for | But could be |
|---|---|---|
| TCP resets, and no answer to a datagram | A dead agent | A firewall |
| A dead host, and a node that had long been silent | Ranks that cannot have gone there | A drain onto that node, behind a cut |
| Closed ports after a cut | Ranks that were lost | A job that had succeeded |
| An offer that names no earlier agent | A node with one agent | A root that never knew the first |
| A spare's confirmation of a stop | The end of the launcher's duty | Ranks that run on |
| No reboot within the grace | No reboot | A late one |
| A finished turn of a place | A patched machine | Its successor |

## What proves an agent's death

| Option | Verdict |
|---|---|
| Never believe a closed port. Only a new agent, Slurm's DOWN or a login counts | Not built. Standing agents have no login, so each crash would cost 15 minutes. And a node that wakes after the job's end finds the others only by their closed ports |
| A reset, while another port of that host answers | A firewall that lets only ssh through is the usual kind |
| A reset, and ICMP's word that the agent's UDP port is closed too | Chosen |

The old rule counted the lack of an answer to a datagram towards the proof, which is silence. The new one needs two answers from the host, for 5 s. A crash is noticed as soon as before.
The first version never got its proof. Linux sends a host one such ICMP message a second, and the datagram that goes with each probe always drew it first. So the answer to either datagram counts.
Where a firewall always drops that UDP port, it costs the node timeout, which is only time.

## A host that was silent before it was dead

It may have been drained in that time, onto any node that is silent too. Nodes that were drained or long lost used to be exempt, but such a node may have come back behind the cut. The exemption now holds only if the host died in sight.
The cost is time again: if a host loses power and boots while a drained node is switched off, the job stops after the node timeout, and not after a minute.

## A part that has missed the end

A part without a running rank finds the hosts gone after a cut. It cannot know whether they crashed or finished. An earlier attempt let it leave, and was undone because files had yet to go home.
It now leaves only if it has no store, no move and no output to hand over. Otherwise it stays, and its status says that the end is not known, and no longer that nodes were lost.

## A stop that no rank has had

| Option | Verdict |
|---|---|
| The launcher waits | Ctrl-C would hang for as long as the cut lasts |
| The spares' agents keep the order, and go on searching | Not built. If the hosts have truly lost power, the spares stay busy and refuse the user's next job. And it does nothing for a launcher that reaches no node |
| The launcher leaves the order with a process on its host | Chosen: `ferry watch --stop-for`. It needs no new message |

Each spare that leaves the job with an order that no rank is known to have had now starts the same process. So the order outlasts the launcher's host, and the spare's agent is free for the next job (`control/stop-outlasts-launchers-host`).

That process gives the order only to a root that has a running rank, and gives way to a later launcher. It ends once no agent is left, or after a day.
The new case found one more hole. An order counted as confirmed if the spare had not yet heard that the launch was complete, so a cut just after the launch lost it in silence. Only a running rank's node, or the proof that all ranks are gone, confirms it now.
My first version found the job by its contact file, and gave up at once: the spares that had had the order had removed that file. It now gets the contact from the launcher.

## Two agents of one node

A node's first agent is older than any other, so its record says that it is the first, and any second record of that node replaces it.
For two later agents I considered numbering the joins. But a root that is cut off can issue a lower number than one that it has missed, and the job would then kill the true agent with its ranks. That case stays in the known issues.

## What is left

A firewall that resets TCP, rejects UDP with "port unreachable" and lets nothing out sends the very packets of a host without an agent. No rule on packets can tell the two apart, so a rule that ever stops a job for closed ports stops this one.
Only the first option above would end it, at the cost that is named there. So this is a choice of the design, and not a law.
A second reader (a model) has therefore put it back among the known issues: that option was never built (`control/firewall-mimics-host-without-agent`).

A stop is lost if the launcher's host and all spares that have heard it go down before the cut ends. No running machine has the order then, and the ranks have seen the same packets as in a cut without a stop.
It is also given up after a day. Machines that are gone for good look like a longer cut, so without some bound each such job would leave a process that polls for ever. In both cases the launcher has said that the job may go on.

## A test that could not fail

`control/root-reboots-beside-drained-node` first demanded that the job waits 20 s for the silent spare. A second reader (a model) found that release 0.3.0 passes that too, since it stopped the job after a minute. The case now demands 70 s, and 0.3.0 fails it.
