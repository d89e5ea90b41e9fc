# After an upgrade, `drain --here` could miss an older job

**Symptom.** An agent answered that it runs another version, if a release had added any option to moves.

**Cause.** The order was the encoding of all of a move's options.

**Fix.** A drain with no options but `--no-wait`, `--dry-run`, `--timeout`, `--deadline` and `--reason` has a short form of its own, whose bytes a test pins. Any other is sent in full, so that no option is dropped. This serves jobs from 0.3.0 on.

**Still open.** A node with an empty `$FERRY_HOME` and a newer ferry cannot join. It would have to [fetch the release](../kept-releases.md) from the job, which was not tried.

**Cost.** None.

**Test.** `HostOrderForm.*`. No later release exists to try it with.

**Found by.** Not recorded. The manual stated it as a limit.
