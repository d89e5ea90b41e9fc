# A job that was stopped in its waves wrote no restart file

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** After `ferry stop` during a drain in waves, each rank took SIGTERM, was held at the `open` of its restart file, and was killed 2 s later. ferry gave no warning.

**The cause.** For the job's end the drain dropped its record of the parting, and opened no gate. The destination did not know of that event at all. The simulator never ended a job during an order.

**The fix.** The job's end is an event of [the parting](../the-parting.md), which both nodes run, and it opens the gates in every state. In a parted group they still hold renames and removals, since the two halves do not see each other's new files. That entry says why the group is not brought together first.

**The tests** are `waves/stop-in-first-wave`, `waves/stop-between-waves`, `audit/stop-in-waves-publishes-half-a-checkpoint` and `Parted.OpensItsGatesOnceAtTheJobsEndInEveryState`. The simulator stops jobs whose gates are closed.
