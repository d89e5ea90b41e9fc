# A job ended when Slurm suspended only one of its allocations

**Symptom.** A rank ran in a second allocation, and Slurm suspended the first for longer than the node timeout. The job ended with 125. So it did when
only the second was suspended.

**Cause.** The nodes that ran on took the suspended ones for lost.

**Fix.** Under Slurm a root that misses ranks asks `squeue`. While one of the job's allocations is suspended, the node timeout starts anew.

**Cost.** Up to six queries in a node timeout from each root that misses ranks. A loss during a suspension is noticed only after it.
A node's report names its allocation.

**Test.** `control/first-allocation-suspended`, `control/second-allocation-suspended` and `control/allocation-by-hand-suspended`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
