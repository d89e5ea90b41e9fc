# Input that an outsider appends to was taken for a log

**Symptom.** A rank read a file on its node's disk that a process outside the job had open for appending. It moved to a node that lacked the file.

**Cause.** Such a file was left out of the comparison, so that the job's own log does not refuse a drain. Within a directory that is compared as a whole, nothing recorded
which files the rank had read.

**Fix.** The preloaded library adds each local file that it opens for reading to a Bloom filter, which moves with the notes. A file that the rank has read is no log.
One that it has not read yet cannot be told from a log, and is [still left out](input-not-yet-used.md).

**Cost.** Each open for reading makes one more system call, and the first of a file about ten. The filter has up to 256 KiB. By arithmetic, it takes one log in 4,000 for input
after 2,000 files, which refuses the move.

**Test.** `tests/system/test_local_directories.py -k 'outside_the_job or is_no_log'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
