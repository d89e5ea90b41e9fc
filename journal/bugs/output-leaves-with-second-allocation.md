# Output went home to a node whose second allocation ended with the job

**Symptom.** With `--hand-back --rejoin auto` the script could not reach the only copy, and the epilog removed it. Status 0.

**Cause.** Holders shipped to any first node that had an agent.

**Fix.** An agent in a second allocation takes no files, and the launcher counts its node as gone. A holder that is itself outside the script's allocation ships such files to a node inside it.

**Cost.** That node needs the room.

**Test.** `control/output-leaves-with-second-allocation`, `sites/output-goes-to-second-allocation`, `sites/holder-in-second-allocation`.

**Found by.** An independent tester (a model).
