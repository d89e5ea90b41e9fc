# Who keeps a node closed, and who says "may lose power"

## The problem

A tester of the operator's commands found over a dozen ways in which a node took ranks after somebody had been told that it may lose power. Whether a node was closed was one field of its agent. It had no reason, it died with the agent, and whoever opened the node cleared it.
Four patches had grown around it: a count of orders, the health command's copy of that count, the roll's copy, and a list of jobs in a standing agent. Each knew one pair of parties.

## Holds

Each party has one entry for each node in the job's ledger. `ledger::Holds` decides, with no I/O, and the root's offer gives a new agent the entries.
The options below were weighed by reasoning and against the existing tests. Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| When does a user's hold end? | With the boot, as the manual has always said | Only at `ferry undrain`: safe, but no reclaimed or repaired node would return by itself |
| And if a roll reboots the node? | It stays, since that reboot has mended nothing. The hold of `drain --here` ends, since shutdown scripts give it | The same rule for both: either the faulty node opens, or every rolled node stays closed |
| A hold on a node that is off | It ends with the boot in which an agent first reads it | The last boot that the job has seen: that is the old bug for a node that is booting |
| Slurm sets the node DOWN, and resumes it | That counts as a reboot. A hand-back does not | Only the boot id: the first design, which kept the nodes of `test_slurm.py` closed, since their loss of power keeps that id |
| Two writers | A command's write has a counter of its own, which outranks the agent's | One counter, where "held" wins a tie: an agent that is cut off can count further |
| A roll's late drain or release | The hold has the roll's term. A finished step voids older terms | A new phase `given_up` in the step, written by `ferry undrain`: the repeated roll would run a successful command again |
| `ferry undrain NODE` | Lifts everything, root's too. The manual promises that, and it can harm only the owner's job | |
| `undrain --here` | Lifts the host's hold, and for the job's own user that user's too | Only the host's: the first design, but `test_fresh_status.py` shows a user who mixes the two forms |

`simulate rolls` runs the same machine. `test_racing_operators.py` gives random commands to two real jobs on six hosts, and cuts the power of each host that a drain has released.
It passed one run of `--operator-steps 10000`, with 120 cuts, before drains closed the spares of other jobs. Its first form passed on d5b70119 too, since few commands met a released host; it now aims some there, and d5b70119 loses a job.

## The verdict

A drain trusted each node's first answer, and compared machines by one name or address. It now asks each agent again after all waits, and the agent looks at its own host.

| Option | Verdict |
|---|---|
| A machine's id in each contact file | Needs one `$FERRY_HOME`, and a one-host job listens only on loopback, so nobody can ask whether it still runs |
| The agent asks the host's drain sockets | A stopped process does not answer, and a launcher would need a socket and its protocol |
| A named memfd in each process that needs the host | Chosen. It ends with the process, and can be read while that is stopped |

The search reads the descriptors of the user's processes once for each drain, on a thread. Its time was not measured. A container with its own pids hides a mark, so the comparison by address remains beside it.

## Deadlines

Orders were merged into one task for good, so a notice inherited the limits of whatever came first. Restarting the drain when the other order ends would have been simple, but loses the copy so far, which a notice has no time for.
So an order with a deadline drops the limits that it does not have itself. Other moves are called off, and not hurried: each task reserves time only for its own ranks, so two would both freeze too late.
That was wrong for a move that is nearly done, which [now freezes at once](bugs/more-faults-of-holds.md).
