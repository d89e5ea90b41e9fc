# Files stayed behind in silence once the disk of /tmp had failed

**Symptom.** The disk of the agent's `TMPDIR` turned read-only or gave I/O errors. A rank then wrote a file on another local disk.
The drain succeeded without that file, and the job ended with 0 and a wrong result.

**Cause.** The notes of written files were links on that disk. The sign that one was lost was a `chmod` on the same disk, which
failed too. On XFS the library's look at the scratch directory failed as well, and it then noted nothing.

**Fix.** The keeper mounts a tmpfs for each rank's notes, with room for 131,072 of them and 128 MiB of long targets. A note that
does not fit sets the sign, which needs no room, and the move is refused by name. The library tells hosts apart by the guest's
tmpfs.

**Cost.** Notes take memory, 256 MiB at most for a rank. A rank that has once needed more notes can no longer move; before, the
disk was the limit.

**Test.** `disks/notes-on-failing-tmpdir`; `test_local_files.py -k very_many_others` for the bound.

**Found by.** The reviews of 0432b01.
