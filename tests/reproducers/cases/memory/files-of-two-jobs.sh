# Two jobs run on one host and have the same spare, with 900 MiB. `ferry drain --here` empties the host.
# Each rank has 500 MiB of files on tmpfs. Rule: no job ends, and the OOM killer stays idle.
# A control run has the same two ranks in one job. ACCEPT=1: 500 MiB of heap in place of files, and --accept peak-memory.
. "$CASES/memory-limit.inc"
. "$HERE/cases/control/control.inc"
build phases.c
make_cgroup 900
make_key
make_hosts 1
mkdir "$SCRATCH/"{here,there}
mount -t tmpfs here "$SCRATCH/here"; mount -t tmpfs there "$SCRATCH/there"
names=(a b) ranks=1 port=7600 options=()
control && names=(a) ranks=2
program=(sh -c 'head -c 500M /dev/urandom >"$TMPDIR/data"; exec ../program 1 0 1 1e9')
[[ -z ${ACCEPT:-} ]] || program=(../program 500 0 1 1e9) options=(--accept peak-memory)
for job in "${names[@]}"; do
  ((++port))
  TMPDIR=$SCRATCH/here "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  TMPDIR=$SCRATCH/there on 0 sh -c 'echo $$ >"$CGROUP/cgroup.procs"; exec "$@"' - "$FERRY" agent --listen 0.0.0.0:$port --key "$SCRATCH/key" &
  await 10 listens 0.0.0.0:$port && await 10 listens_on 0 $port || fail "set-up: an agent did not start"
  mkdir $job
  env -u TMPDIR -C $job "$FERRY" run --job $job --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.1:$port,10.9.0.10:$port \
    --node-timeout 15 --spares 1 -n $ranks "${program[@]}" >>"$OUT" 2>>"$ERR" &
  launchers+=($!)
done
for job in "${names[@]}"; do await 40 test -e $job/ready || fail "set-up: $(complaint)"; done
"$FERRY" drain --here --stay-on --bandwidth 200MB/s --timeout 40 "${options[@]}" >>"$DRAINS" 2>&1
for job in "${names[@]}"; do touch $job/stop; done
for launcher in "${launchers[@]}"; do wait $launcher || fail "a job ended with $?: $(tail -1 "$ERR")"; done
(($(oom_kills) == 0)) || fail "the OOM killer ended $(oom_kills) processes on the spare: $(drain_complaint)"
ok
