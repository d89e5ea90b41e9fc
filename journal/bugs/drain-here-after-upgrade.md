# After an upgrade, `drain --here` could miss an older job

**Symptom.** None so far. An older agent would refuse the order as soon as a release added any option to moves.

**Cause.** The order is the encoding of all of a move's options, and only a comment kept its form.

**An attempt.** The usual drains got a short form of their own (7044b035). But the present form is still that of 0.2.0, whose agents cannot read the short one. So the change caused the very bug, and was undone.

**Fix.** A test pins the bytes of each order, and of the answer to a drain.

**Still open.** A node with an empty `$FERRY_HOME` and a newer ferry cannot join. It would have to [fetch the release](../kept-releases.md) from the job, which was not tried.

**Cost.** None.

**Test.** `HostOrderForm.*`.

**Found by.** Not recorded. The manual stated it as a limit.
