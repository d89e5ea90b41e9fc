# Parted ranks overwrote each other's lines on a file server

**Symptom.** Two ranks of one node appended to a log in turns, and first opened it after a move had parted them. On FUSE 11 of 20
lines remained.

**Cause.** Each node took the end of the file from its own cache. NFS asks the server at each open, but FUSE does not.

**Fix.** The preloaded library fetches the size at each open for writing on a file server, so writers that take turns are right
wherever they run. Writers that first have the file open at the same time after the move still overwrite each other. Nothing shows
that at the time of the move, and an append from two clients cannot be made atomic without the server. Only a refusal to part any
ranks that have such a mount would cover it.

Three more ways were weighed, the first two by a trial with two bindfs mounts of one directory.

- To stop the job if the size at a close differs from the server's. The two were equal although a line had been lost.
- To fetch the size before each seek to the end. That kept all lines on FUSE. It does nothing for a program that takes the end from `fstat` or from the
  C library's own calls, nor on NFS, where the other node's lines are still in its cache.
- To stop the job whenever parted ranks both have a file open for writing. That would also end jobs whose ranks write at offsets of their own, which kept all
  lines in the trial. It needs a poll of all nodes at each open, and has not been built.

**Cost.** One more request to the server for each open for writing.

**Test.** `limits/shared-log-opened-later`. What is still open is `tests/system/test_file_servers.py -k first_open`, which is
expected to fail.
