# `mbind` failed after a move to a machine with fewer NUMA nodes

**Symptom.** By reading: a program that binds each new array to a node gets `EINVAL` once that node is absent. The move had only warned.

**Cause.** ferry translates the policies that exist, and cannot translate a later call's numbers without wrapping it.

**Fix.** A rank that has a policy with node numbers is refused with `numa-nodes` by a destination that lacks one of the source's nodes. The policy's own nodes are not enough to go by: the next array may name the other one.

A rank with no policy at that time is not refused. It cannot be told from a rank that never sets one, which is nearly every rank. That is among the limits.
A second reader (a model) has checked that no refusal can end it. A wrapper of `mbind` could, except for raw calls, and none was tried.

**Cost.** A rank under `numactl` needs the option between unlike machines, although it makes no further call. The refusal comes only in the freeze, since policies are read from a stopped process.

**Test.** `numa_policy_test.cpp`, and `test_a_machine_with_one_node_is_refused_unless_accepted_and_then_warns` in the lab.

**Found by.** Not recorded.
