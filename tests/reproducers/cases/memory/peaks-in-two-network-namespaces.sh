# Two jobs have the same spare, with 500 MiB, where each agent has a network namespace of its own. Each moves its rank there.
# Each rank has had 300 MiB. Rule: one of them moves at most. In a control run the agents share one namespace.
. "$CASES/memory-limit.inc"
. "$HERE/cases/control/control.inc"
build phases.c
make_cgroup 500
make_key
make_hosts 2
for job in 0 1; do
  port=760$job host=$job
  control && host=0
  "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  on $host sh -c 'echo $$ >"$CGROUP/cgroup.procs"; exec "$@"' - "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  await 30 listens 0.0.0.0:$port && await 30 listens_on $host $port || fail "set-up: an agent did not start"
  mkdir $job
  env -C $job "$FERRY" run --job job$job --bind-to none --launcher none --key "$SCRATCH/key" \
    --host 10.9.0.1:$port,10.9.0.1$host:$port --spares 1 -n 1 ../program 1 300 1 1000000000 >>"$OUT" 2>>"$ERR" &
  await 30 test -e $job/ready || fail "set-up: $(complaint)"
  spares+=(10.9.0.1$host)
done
move() { "$FERRY" move 0 --job job$1 --to "${spares[$1]}" --method stop-and-copy >>"$DRAINS" 2>&1; }
move 0 || fail "set-up: $(drain_complaint)"
move 1 && fail "two moves put peaks of 600 MiB on a node with 500 MiB"
grep -q 'too little memory' "$DRAINS" || fail "set-up: $(drain_complaint)"
ok
