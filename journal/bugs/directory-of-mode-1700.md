# A move removed an empty directory of mode 1700

**Symptom.** The user's empty directory with that mode vanished from the destination. One that the rank had made arrived with the mode 700.

**Cause.** That mode was [the mark of a directory that an arrival had not finished](directories-of-failed-arrival.md).

**Fix.** The mark is the extended attribute `user.ferry-unfinished`.

**Cost.** On a file system without such attributes, what a dead arrival has left stays, and passes for the node's own.

**Test.** `tests/system/test_unseen_input.py -k 1700`.
`disks/unfinished-directory-without-attributes` failed until the end below.

**Ended.** A move makes its directories only within a store, so they cannot pass for the node's own: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
