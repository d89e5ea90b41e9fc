# MUST MOVE: a rank tries in many ways to change its `--same-everywhere` input: on its first node, on two spares, and back at home.
# Rule: each step does what it does on a read-only mount without ferry, and no node's input changes.
. "$CASES/input.bash"
stage_input
RUN_OPTIONS+=(--same-everywhere "$(realpath "disk/$INPUT")")
PLAIN_VIEW="mount --rbind $INPUT $INPUT; for point in $INPUT ${BELOW:-}; do mount -o remount,bind,ro \$point; done"
try_each_change
for _ in 1 2 3; do
  move_on
  try_each_change
done
job_ends
grep -q 'Read-only file system' "$SCRATCH/right.log" || fail "set-up: the plain shell could write"
must_keep_input 0 1 2
must_come_home
