# "May lose power" was said of a machine that ran ranks or a launcher

**Symptom.** The drain exited 0 beside a one-host job, a job that listed the host by a second address, and its own job's second name for it. `drain --here` did beside a `ferry run`.

**Cause.** Machines were compared by one name or address, and `--here` looked only for agents.

**Fix.** Each such process shows that it needs its host, and [the verdict](../holds.md#the-verdict) looks there. Ranks may still move to the machine's other name; the drain then exits 1 and names that node.

**Cost.** One more call for each node, and one search of `/proc`.

**Test.** `operator/drain-beside-single-host-job`, `operator/drain-beside-job-on-second-address`, `operator/one-machine-under-two-names`, `control/drain-here-beside-launcher`.

**Found by.** An independent tester (a model).
