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

A second attempt was to make the two nodes agree, by what the library could add to each open or call of a parted rank. Two ranks appended lines on the lab's NFS,
first in turns and then both at once. Versions 3 and 4 did alike.

| The library adds | Lines kept of 10, in turns | Of 200, at once |
|---|---|---|
| Nothing | 5 | 100 |
| `O_DSYNC` | 5 | 119 to 121 |
| `O_DIRECT` | NFS refuses it with `O_APPEND` | |
| `O_DIRECT`, and a seek to the end in place of `O_APPEND` | 10 | 133 to 136 |
| `O_DSYNC`, and a fresh size before each write | 10 | 134 to 136 |
| `O_DSYNC`, and a lock around each write | 10 | 200 |

So nothing that can be done at the open is enough. Only a lock around each write is, and that cannot be added: stdio writes by calls that no wrapper sees, the lock would
collide with the program's own, and the server may have no locks. It would also cost several requests for each write to any file, since no rank knows which are shared.
The server cannot serve to detect the second writer either: a lock as a sign collides in the same way, and a file as a sign would stay behind after `_exit`.
What is left is the stop after a poll, above. It is possible, but it would end healthy jobs, such as those whose ranks all open a log that only one of them writes.

**Cost.** One more request to the server for each open for writing.

**Test.** `limits/shared-log-opened-later`. What is still open is `tests/system/test_file_servers.py -k first_open`, which is
expected to fail.

**Found by.** The reviews of 0432b01.
