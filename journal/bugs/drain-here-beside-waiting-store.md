# A host with the only copy of a job's output counted as drained

**Symptom.** A store waited in a spare's memory for a first node that was full. `ferry drain --here` exited 0 there, and the reboot took the output.

**Cause.** A host's duties are marks of living processes, and the agent had left.

**Fix.** The command also reads the record of stores. A search of the disks was rejected, since hosts that share a disk would object for each other.
Root's command cannot find other users' records, and so at first still missed their stores. A holder now leaves a link to each used store in `/run/lock`, or without that in `/tmp` once the store waits.

**Cost.** It reads `$FERRY_HOME/returns`. Any user can make root's command fail by such a link, as by a false duty. The links last for one boot.

**Test.** `returns/drain-here-beside-waiting-store`, `returns/drain-here-beside-users-store`.

**Found by.** An independent tester (a model).

**Since then.** Root also searches the tops of the local disks, since a link does not outlast a boot (`returns/drain-here-after-a-boot`). Hosts that share a local disk may now object for each other, which is the safer error.
