# Another user refused every drain by claiming memory

**Symptom.** A user with a limit of 100 MiB bound a socket with the name of a claim for a terabyte. Every move to that host was refused: "0 MiB are free".

**Cause.** A claim is a name in `/proc/net/unix`, and all its numbers were believed.

**Fix.** An agent that has a limit of memory asks the kernel whose socket it is. Another user's claim must name a process of that user. It counts under that process's limits, and all such claims together up to what those have left. The name is compared too, since one with a line break forges a whole line of the table.

**Still open.** An agent without a limit believes every claim, and so does one whose kernel lacks `unix_diag`. A user without a limit can claim anything, and could use that memory as well. To ignore other users altogether would let two true jobs book the same memory.

**Cost.** One netlink query for each claim, and a few files for each of another user. An agent with a limit no longer counts the future peaks of another user's job whose processes it cannot see.

**Test.** `security/stranger-claims-memory`.

**Found by.** Not recorded. The manual stated it as a limit.
