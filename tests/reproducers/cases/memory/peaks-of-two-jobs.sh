# Two jobs run on one host and have the same spare, with 900 MiB. `ferry drain --here` empties the host.
# Each rank uses 110 MiB, and has had 610 MiB. Rule: one of them moves at most, and no job ends.
# A control run has the same two ranks in one job.
. "$CASES/memory-limit.inc"
. "$HERE/cases/control/control.inc"
build phases.c
make_cgroup 900
make_key
make_hosts 1
names=(a b) ranks=1 port=7600
control && names=(a) ranks=2
for job in "${names[@]}"; do
  ((++port))
  "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  group=$CGROUP
  if [[ -n ${OWN_LIMIT:-} ]]; then
    [[ ! -f $CGROUP/cgroup.subtree_control ]] || echo +memory >"$CGROUP/cgroup.subtree_control"
    group=$CGROUP/$job && mkdir "$group" && echo $((OWN_LIMIT << 20)) >"$group/$LIMIT_FILE"
  fi
  on 0 sh -c 'echo $$ >"$0/cgroup.procs"; exec "$@"' "$group" "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  await 10 listens 0.0.0.0:$port && await 10 listens_on 0 $port || fail "set-up: an agent did not start"
  mkdir $job
  env -C $job "$FERRY" run --job $job --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.1:$port,10.9.0.10:$port \
    --spares 1 -n $ranks ../program 100 500 1 1000000000 >>"$OUT" 2>>"$ERR" &
  launchers+=($!)
done
for job in "${names[@]}"; do await 30 test -e $job/ready || fail "set-up: $(complaint)"; done
"$FERRY" drain --here --stay-on >>"$DRAINS" 2>&1 && fail "the drain put peaks of 1,220 MiB on a node with 900 MiB"
grep -q 'too little memory' "$DRAINS" || fail "set-up: $(drain_complaint)"
for job in "${names[@]}"; do touch $job/stop; done
for launcher in "${launchers[@]}"; do wait $launcher || fail "a job ended with $?: $(tail -1 "$ERR")"; done
ok
