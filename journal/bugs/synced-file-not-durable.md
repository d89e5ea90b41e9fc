# A move turned a synced file into one that was not

**Symptom.** A rank had synced its restart file. The drain exited with 0, the new node lost power, and the file was missing there
or held zeros.

**Cause.** Nothing synced a file that travelled, at either end.

**Fix.** The destination writes each copy out while it arrives, and syncs it before it is ready. It syncs the directories after
the renames and before it commits, so before any old copy goes. An error in either step aborts the move. The source syncs its old
copies before the drain ends. A failure there is only logged, since that disk may be the reason for the drain. Syncing after the
commit would keep the freeze shorter, but a failure could then not refuse the move.

**Cost.** The freeze lasts until the destination's disk has the files. A rank with no file that travels pays nothing.

**Test.** `disks/synced-file-not-durable`, `process/synced-file-not-durable` and `tests/system/test_power_loss.py`.

**Found by.** The reviews of 0432b01.
