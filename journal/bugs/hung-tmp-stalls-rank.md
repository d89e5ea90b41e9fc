# ferry's own files in /tmp stalled a rank, and barred its drain

**Symptom.** A program that never used `/tmp` blocked in its next file creation when that disk hung. If the disk gave I/O errors,
a rank that had ever taken a lock could not move.

**Cause.** Each note, and each lock call's pass through the gate, wrote to that disk.

**Fix.** The notes and the lock gate are on the rank's own tmpfs. The keeper makes the gate, so full notes cannot keep it from
existing.

**Cost.** None beyond [that of the notes](notes-on-failing-tmpdir.md).

**Test.** `disks/hung-tmp-stalls-rank`, `disks/failed-tmp-bars-drain`.

**Found by.** The reviews of 0432b01.
