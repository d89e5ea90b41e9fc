# MUST NOT HARM: a rank near its memory limit works among 150,000 files, of which each node has its own copies.
# Rule: nothing is killed for memory, and the files keep their inode numbers. A drain that exits 1 names the cure.
. "$CASES/many-files.inc"
((DRAIN_STATUS == 0)) || grep -q "list of its local files.*--same-everywhere" "$DRAINS" || fail "the refusal names no cure: $(drain_complaint)"
must_not_harm "the same"
