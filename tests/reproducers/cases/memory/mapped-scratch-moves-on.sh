# A rank has a shared and a private mapping of removed files on a disk, which together exceed a node's memory. It moves there and back.
# MUST MOVE, with every byte. Each file has 120 MiB, and both nodes have 200 MiB.
. "$CASES/memory-limit.inc"
[[ $(stat -fc %T .) != tmpfs ]] || skip "needs a scratch folder on a disk"
build mapped-twice.c
limit_nodes_0_and_2 200
start -n 1 ./program 120
drain 0 --to 127.0.0.12
((DRAIN_STATUS == 0)) || fail "the first drain failed: $(drain_complaint)"
"$FERRY" undrain "$DRAINED" >>"$DRAINS" || fail "set-up: no undrain"
drain 0 --to 127.0.0.10
finish
must_move "0 pages differ"
