# A drain allowed a node to lose power while another job still needed it

**Symptom.** The drain of job A said "may lose power". The node had the only copy of a file of B's exited rank, for which B's drain had failed. Or it had a rank of B, whose agent was stopped for 20 s.

**Cause.** The command took a node without ranks for one that B could do without, and a silent agent for none.

**Fix.** A node that B is draining must stay on until that drain has succeeded. Once a rank of B has exited, so must every node of B that is not drained. If B's agent is silent, the command asks B's other agents.

**Cost.** A spare of such a job needs a drain of its own, although it may never have had a rank. A silent agent of another job delays the command by 10 to 30 s, [unless it has a `--timeout`](drain-beside-silent-job.md).

**Test.** `control/drain-beside-needy-job`, `control/drain-beside-undrained-job` and `control/drain-beside-paused-job`.

**Found by.** A tester of recent fixes.
