# A drain put the ranks of two jobs where their peaks did not fit

**Symptom.** `ferry drain --here` moved two jobs' ranks, with peaks of 610 MiB each, to a node with 900 MiB. The OOM killer ended one job.

**Cause.** A destination knew only the peaks and the bookings of its own job.

**Fix.** Each agent publishes the sum of its ranks' peaks and its bookings, as the name of a Unix socket. The agents of other jobs count what is not in use yet against the machine,
and against the limits of the control groups that they share. An agent publishes a booking before it checks it.

**Cost.** One descriptor for each agent, and a few readings of `/proc/net/unix` for each move. Two jobs that book at once can both be refused where one would fit. Agents in different network namespaces do not see each other.

**Test.** `memory/peaks-of-two-jobs` and `memory/peaks-under-common-parent`.
`memory/peaks-in-two-network-namespaces` is expected to fail.

**Found by.** A tester of the operator's commands.

**Since then.** [A bound from the kernel's counters](../booking-memory.md) has replaced the samples and the notes.
