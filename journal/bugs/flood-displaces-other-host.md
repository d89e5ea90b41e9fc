# One host's flood closed the calls of all others

**Symptom.** Under `ulimit -n 256`, 200 unfinished hellos from one host closed another host's call, as they would a move's.

**Cause.** When no caller was silent, the oldest made room, whoever had filled the table.

**Fix.** A host that holds over half of the places loses its own oldest. To choose the host with the most places would be worse under a flood from many addresses, as the job's own source would then be that host.

**Still open.** A flood from several hosts, or from the source's own, is treated as before.

**Cost.** One pass over at most 512 callers for each arrival at a full table.

**Test.** `security/flood-displaces-other-host`.

**Found by.** Not recorded. The manual stated it as a limit.
