# A stop file did not reach a group beside ranks that had never moved

**Symptom.** Rank 0 moved in beside rank 1. `touch STOP` there did not reach it, and only the agent's log said so.

**Cause.** inotify does not say who has made a file. So nothing was passed on while any rank saw the real directory.

**Fix.** The library notes the time of each open that can create a file, in a table of 1,021 slots by inode number. A file is passed on unless such a rank has touched its slot since its birth.
A rank that has run a static program, or is of release 0.2.0, notes too little and still bars all. So does a disk without times of birth. fanotify would name the maker, but only for root.

**Cost.** Two more system calls for each open with `O_CREAT`, which were not timed, and up to 1 MiB of the kernel's memory for each rank. A stop file is missed if a rank makes a file of its slot in the instant before it is passed on.

**Test.** `late/stop-file-beside-unmoved-rank`.

**Found by.** An independent tester (a model), in the audit's scenario `homecoming`.
