# MUST MOVE: on the spare, each of two jobs has a limit of 900 MiB on its group and again on its step, as under Slurm, below a node's limit of 4,000 MiB.
# Each has one rank that uses 110 MiB and has had 610 MiB. Rule: both move. A control run has no limit on the step.
. "$CASES/memory-limit.inc"
. "$HERE/cases/control/control.inc"
build phases.c
make_cgroup 4000
make_key
make_hosts 1
port=7600
limit() { [[ ! -f ${1%/*}/cgroup.subtree_control ]] || echo +memory >"${1%/*}/cgroup.subtree_control"; mkdir "$1" && echo $((900 << 20)) >"$1/$LIMIT_FILE"; }
sleep 3
for job in a b; do
  ((++port))
  "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  group=$CGROUP/$job && limit "$group"
  control || { group=$group/step && limit "$group"; }
  on 0 sh -c 'echo $$ >"$0/cgroup.procs"; exec "$@"' "$group" "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  await 10 listens 0.0.0.0:$port && await 10 listens_on 0 $port || fail "set-up: an agent did not start"
  mkdir $job
  env -C $job "$FERRY" run --job $job --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.1:$port,10.9.0.10:$port \
    --spares 1 -n 1 ../program 100 500 1 1000000000 >>"$OUT" 2>>"$ERR" &
  launchers+=($!)
done
for job in a b; do await 30 test -e $job/ready || fail "set-up: $(complaint)"; done
sleep 3
for job in a b; do
  node=$("$FERRY" status --job $job --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["ranks"][0]["node"])')
  "$FERRY" drain --job $job "$node" --stay-on >>"$DRAINS" 2>&1 || fail "job $job: $(drain_complaint)"
  sleep 2
done
for job in a b; do touch $job/stop; done
for launcher in "${launchers[@]}"; do wait $launcher || fail "a job ended with $?: $(tail -1 "$ERR")"; done
ok
