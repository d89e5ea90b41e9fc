# What a link led to on another local disk was not compared

**Symptom.** A link in a rank's directory led to input on a second disk of the node. After a move the rank opened it, and read the destination's older file.

**Cause.** The listing followed no link out of its file system, since a file server may hang.

**Fix.** It follows a link onto any mount whose type is local. The table of mounts tells that without a call to a server.

**Cost.** Such a move needs `--accept local-files`, and more input may have to be read.

**Test.** `tests/system/test_local_directories.py -k another_local_disk`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
