# Questions about a descriptor had another answer after a move

**Symptom.** `F_GETFL` lacked `O_NOFOLLOW`, `O_DIRECTORY` or `O_TMPFILE`. `linkat` named a deleted file, or one that was opened with `O_TMPFILE` and `O_EXCL`. A Unix connection within the rank
had no names.

**Cause.** The destination's agent opened each file anew through `/proc`, where `O_NOFOLLOW` fails, and made each connection as a socket pair. No call sets those flags later, or shows `O_EXCL`.

**Fix.** A file with `O_NOFOLLOW` is opened by its name, and checked to be the same. A descriptor from `O_TMPFILE` is the one that makes the copy. The wrappers of `open` and `tmpfile` mark
`O_EXCL` on the open file with `F_SETSIG`, and the copy of such a file, or of a deleted one, is made with `O_EXCL`. For a connection, the new process listens on the old path for a moment and connects to itself.

The mark changes when the file [gets a name](nameless-file-named-twice.md). A file without a marked descriptor [refuses the move](exclusive-file-by-raw-call.md).

**Cost.** `F_GETSIG` of a marked file gives `SIGIO` in place of 0, which means the same signal. The image has new fields for nameless files and sockets.

**Test.** `limits/flags-of-open-file`, `limits/exclusive-nameless-file`, `limits/name-of-unix-peer` and `limits/kinds-of-descriptors`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
