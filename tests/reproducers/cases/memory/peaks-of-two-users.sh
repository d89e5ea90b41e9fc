# As peaks-of-two-jobs, but the jobs are two ordinary users', and /proc is mounted with hidepid.
# Rule: one rank moves at most, and no job ends. In a control run /proc hides nothing.
. "$CASES/memory-limit.inc"
. "$HERE/cases/control/control.inc"
build phases.c
make_cgroup 900
make_key
make_hosts 1
chmod 755 "$SCRATCH"
control || mount -t proc -o hidepid=2 proc /proc || skip "needs hidepid"
port=7600 user=65532
for job in a b; do
  ((++port, ++user))
  install -d -o $user -g $user $job $job/{home,tmp}
  install -m 600 -o $user "$SCRATCH/key" $job/key
  as=(setpriv --reuid $user --regid $user --clear-groups env -C $job "HOME=$PWD/$job" "FERRY_HOME=$PWD/$job/home" "TMPDIR=$PWD/$job/tmp")
  "${as[@]}" "$FERRY" agent --listen 0.0.0.0:$port --key key &
  on 0 sh -c 'echo $$ >"$0/cgroup.procs"; exec "$@"' "$CGROUP" "${as[@]}" "$FERRY" agent --listen 0.0.0.0:$port --key key &
  await 30 listens 0.0.0.0:$port && await 30 listens_on 0 $port || fail "set-up: an agent did not start"
  "${as[@]}" "$FERRY" run --job $job --bind-to none --launcher none --key key --host 10.9.0.1:$port,10.9.0.10:$port \
    --spares 1 -n 1 ../program 100 500 1 1000000000 >>"$OUT" 2>>"$ERR" &
  launchers+=($!)
done
for job in a b; do await 30 test -e $job/ready || fail "set-up: $(complaint)"; done
"$FERRY" drain --here --stay-on >>"$DRAINS" 2>&1 && fail "the drain put peaks of 1,220 MiB on a node with 900 MiB"
grep -q 'too little memory' "$DRAINS" || fail "set-up: $(drain_complaint)"
touch {a,b}/stop
for launcher in "${launchers[@]}"; do wait $launcher || fail "a job ended with $?: $(tail -1 "$ERR")"; done
ok
