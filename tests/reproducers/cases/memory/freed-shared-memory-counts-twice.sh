# Shared memory that a rank has freed counts twice in its peak, so a spare with room for it refuses the rank.
# MUST MOVE. The rank never had over 130 MiB, and the spare has 200.
# Cause: RankPeak::read adds the fall of the control group's shmem to marks that already have the mapped part of it.
. "$CASES/memory-limit.inc"
build freed-window.c
limit_nodes_0_and_2 200
echo $((600 << 20)) >"$CGROUP/0/$LIMIT_FILE"
start -n 1 ./program 120
"$FERRY" drain 127.0.0.10 --dry-run >>"$DRAINS" 2>&1 || fail "set-up: the rank does not fit at its peak"
touch free
await 30 test -e freed
drain 0 --to 127.0.0.12
finish
must_move done
