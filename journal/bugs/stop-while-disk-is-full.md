# ferry stop failed while the launcher's disk was full

**Symptom.** The disk under the job's output was full. `ferry stop` waited for 60 s and exited 1, and the agents stayed.

**Cause.** It had decided once that the launcher would take the output. Since fa5e26bb that launcher waits for room, and then leaves.

**Fix.** The command attaches if the launcher goes without the output.

**Cost.** One more query in each poll.

**Test.** `control/stop-while-disk-is-full`.

**Found by.** An independent tester (a model).
