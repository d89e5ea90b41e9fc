# A silent spare was called drained, and later took ranks

**Symptom.** A spare was cut off, and `ferry drain` said that it may lose power. When the cut ended, the next drain put a rank there. Under Slurm,
`ferry watch` took the exit status for done and never drained the node.

**Cause.** `is_gone_and_not_missed` let any empty node pass that was out of touch, though it had never got the order.

**Fix.** A node that does not answer passes only if its last report says drained. The watch hands a node without an agent back to Slurm without
a drain, and drains it should the agent return.

**Cost.** The drain of a dead spare exits 1.

**Test.** `control/drain-of-silent-spare`, `control/slurm-drains-silent-spare`.

**Found by.** The reviews of 0432b01.
