# A moved rank was parted from a nameless file that lived on

**Symptom.** Ranks on two nodes had one unlinked file of a file server open, and after a move one no longer saw the other's
writes. Or a mapped file had got a second name and lost its first, and later stores never reached it.

**Cause.** A file with no visible name was taken for the rank's own.

**Fix.** The source asks every node whether a rank has a file with that inode number in use on a file server. A written mapping is
refused if its name is gone and its note is not, since then somebody else has removed it. Root can read the number of links, and
is refused only if one is left.

**Cost.** Both need `--accept nameless-files`. A rank with a nameless file on a file server moves only when every node with ranks
answers.

**Test.** `limits/nameless-file-of-two-nodes`, `limits/mapped-file-relinked`, and `tests/system/test_file_servers.py -k nameless`.

**Found by.** The reviews of 0432b01.
