# A node was given back before its drain had answered

**Symptom.** `ferry drain --json local0 local1` exited 0 and listed one move of two, with the other node as unanswered. `test_one_command_drains_every_node_that_it_knows` failed so once, in a whole run on a full machine.

**Cause.** A node reports itself as drained before the other nodes have taken its place in the tree. That took over 1.6 s, and the borrower meanwhile gave the node back, which ended its agent.

**Fix.** The borrower keeps a node that is in touch and reports a drain under way. So a machine goes back later by the time of that handover.

**Test.** `BorrowerTest.ANodeIsGivenBackOnlyOnceItsDrainHasEnded`.

**Found by.** A whole run of the tests.
