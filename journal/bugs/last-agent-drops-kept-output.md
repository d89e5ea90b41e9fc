# An orderly shutdown dropped a finished job's output and status

**Symptom.** A detached job had succeeded, and all its nodes were shut down, at once or in turn. `ferry attach` said only that no job was running.

**Cause.** An agent that got SIGTERM copied its output to another node if one was open, and after 10 s exited in any case. Only a node that had been cut off saved its output.

**Fix.** With no launcher attached, it then saves in `$FERRY_HOME/output` what no node has taken. The last agent saves the status even without output.
Each file lists its ranks and those whose output was owed, so `ferry attach` exits 125 in place of 0 if it sees only a part.

**Cost.** Such an agent may take 30 s more if `$FERRY_HOME` hangs. The files have two more fields, and older ones still open.

**Test.** `control/last-agent-drops-kept-output`, `control/shutdown-in-turn-keeps-output` and `control/saved-output-lacks-a-node`.

**Found by.** An independent tester (a model).
