# A job that had succeeded ended with 125 when its launcher was cut off for 3 s

**Symptom.** All ranks ended with 0, and all output was printed. A minute later the launcher said that their node was lost, and exited with 125.
`test_a_node_behind_a_path_that_loses_large_packets_can_be_drained` showed it once, when the first large packet to the launcher was the one with the job's end.

**Cause.** The root dismissed the job as soon as it awaited no node, and then waited 3 s for the launcher to leave. A launcher that had missed the
news found no agent any more.

**Fix.** The root first makes the ending final, and dismisses the job once the launcher's heartbeat has that ending. A launcher that has it needs nobody else.
If the launcher is lost before that, the agents wait for a node timeout, as they do for any launcher that is lost after the end.

**Cost.** One more round trip at the job's end. `Ending` has a new field.

**Test.** `TreeJobExit.ALauncherThatIsBrieflyCutOffAtTheEndGetsTheStatus`, which begins the cut at 80 moments.

**Found by.** A developer, in a run of `make test`.
