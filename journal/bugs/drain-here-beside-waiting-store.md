# A host with the only copy of a job's output counted as drained

**Symptom.** A store waited in a spare's memory for a first node that was full. `ferry drain --here` exited 0 there, and the reboot took the output.

**Cause.** A host's duties are marks of living processes, and the agent had left.

**Fix.** The command also reads the record of stores. A search of the disks was rejected, since hosts that share a disk would object for each other.

**Cost.** It reads `$FERRY_HOME/returns`. Root's command still misses the stores of other users.

**Test.** `returns/drain-here-beside-waiting-store`.

**Found by.** An independent tester (a model).
