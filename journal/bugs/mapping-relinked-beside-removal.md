# A rank was parted from a mapped file that had got another name, if it had removed a file beside it

**Symptom.** A job script renamed a file by a link, while a rank had it mapped for reading. After a drain the rank no longer saw what the script wrote there.

**Cause.** The rank had removed another file in that directory, and was [taken to have removed this one](nameless-file-of-outsider.md).

**Fix.** The move needs `--accept nameless-files` if the file is known to have a name. Root counts its links. Other users look for its inode number in the old directory.

**Still open.** An ordinary user's file whose new name is in another directory. `/proc/PID/map_files` and `open_by_handle_at` are for root only, and a search of the whole disk would not fit in a freeze.
To refuse whenever the links cannot be counted was tried: it barred a rank that writes a file, maps it and removes it (`process/own-temporary-mapping`).

**Cost.** A listing of that directory in each inspection of such a rank. A rank that has itself made and relinked the file is refused too.

**Test.** `limits/read-mapping-relinked-beside-removal` and `limits/users-mapping-relinked`. For `limits/users-mapping-relinked-elsewhere`, ferry now [searches the disk](../file-servers.md) in place of reading notes.

**Found by.** The fixer of an earlier bug, by reading.
