# Closed files on a file server stayed dirty in the drained node's cache

**Symptom.** A rank stored through a mapping of an NFS file, unmapped it, and read zeros after its move. If the old node lost
power, the data was gone. On Lustre, GPFS and CephFS a plain `write` and `close` is enough. The case
`closed-shared-file-not-synced` is the same bug.

**Cause.** The source synced only the files that were open or mapped in the freeze, and nothing for a rank that had exited.

**Fix.** The preloaded library notes each network file system on which a file is opened for writing. The source calls `syncfs` on
those, on that of each open output and on that of the working directory: after the inspection, after a pre-copy and in the freeze.
A drain does the same for exited ranks before it hands them over. The call runs on a thread of its own, and is given up after 15 s
in which the host writes out nothing or the file system does not answer. Other mounts are synced [at the end of a drain](static-helper-not-synced.md).

**Cost.** `syncfs` also writes out what other programs have left dirty on that file system. In the freeze that is only what has
been written since the last call.

**Test.** `process/closed-shared-file-not-synced`, and `tests/lab/test_nfs_data_safety.py -k mapping`.

**Found by.** The reviews of 0432b01.
