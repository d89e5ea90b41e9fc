# A file that a rank had synced in its `TMPDIR` was on no disk after a drain

**Symptom.** A rank wrote and synced a file in the `TMPDIR` that ferry supplies. After a drain's exit 0 the source had removed its copy, and a loss of power at the destination cost the other.

**Cause.** The destination synced only the files that travel under a hidden name, and not its copy of the scratch directory.

**Fix.** It syncs those files and their directories too, before it is ready for the commit.

**Cost.** The freeze waits for the destination's disk if the rank has anything in that directory; not measured.

**Test.** `process/synced-tmpdir-not-durable`.

**Found by.** A tester of files and directories.
