# A node's own FUSE disk passed for a shared one while it was busy

**Symptom.** Closed files stayed behind in silence, if their directory had changed within 10 s at the source and later at the destination.

**Cause.** A shared directory that is in use changes between the two looks, so any later time of change was accepted.

**Fix.** Only an equal time of change counts. For a busy directory the source also offers the four quietest files in and above it that have changed since its boot. Older ones
may come from a disk image. Before the freeze a later time still passes, since the rank itself may keep all of them changing.

**Cost.** Up to 32 more requests to the server in each inspection. If none of those files stays unchanged between the two looks, the move is tried again. `--dry-run` does not show this refusal. The manifest has changed.

**Test.** `tests/system/test_local_directories.py -k on_fuse`, and `process/replaced-file-taken-for-another` for a shared directory with no quiet file.

**Found by.** The reviews of 0432b01.
