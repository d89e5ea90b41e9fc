# An early copy made a drain miss its deadline

**Symptom.** A drain of 9 s took 16 s beside a copy that was under way, and the job was lost.

**Cause.** The holder looked for a move only before a round.

**Fix.** Both ends of a round look for a move every 50 ms, and call the round off.

**Cost.** The round is sent again from its start. A move of another job's ranks does not stop it.

**Tests.** `files/early-copy-makes-drain-late`.

**Found by.** An independent tester (a model).
