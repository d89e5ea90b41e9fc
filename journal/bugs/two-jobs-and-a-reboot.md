# After a reboot, another job's outdated duplicate was called the job's

**Symptom.** Two jobs were drained from one node, which rebooted with its disk intact. One ended with 125, and its stale duplicate of the other's file was kept beside that file.

**Cause.** A node with a new agent could not tell a file that the other job had brought home from input that a prolog had staged again, so it kept both.

**Fix.** A first node notes the files that a return has replaced, beside the record of each other job that has left it. Such a job gives up its version if it has only carried that, and the node still has the other's later one.

**Cost.** A return that replaces files reads the node's logs in `$FERRY_HOME`, and writes a file there for each other job that is away.

**Test.** `returns/two-jobs-and-a-reboot`.

**Found by.** An independent tester (a model).

**What was left.** A file that the second job replaced on the node itself, after the first had left, is in no note. If the first job ends first, it still keeps both versions and exits with 125 (`returns/two-jobs-leave-in-turn-before-reboot`). [One attempt](bystanders-file-and-a-reboot.md) is undone.

**Since then.** That is fixed too. The second job's drain renews the first one's [seal](../seals.md).
