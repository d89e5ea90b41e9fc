# MUST MOVE: a rank near its memory limit works among 150,000 files, of which each node has its own copies.
# Rule: the drain succeeds, nothing is killed for memory, and the files keep their inode numbers.
. "$CASES/many-files.inc"
must_move "the same"
