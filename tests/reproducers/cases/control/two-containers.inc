# Two jobs on different nodes each work in the same directory of their node's own disk, and have the same spare.
# Each agent has a pid namespace of its own, except in a control run.
. "$CASES/control.inc"

WRAPPER=()

# start_jobs ARGUMENT: with "tidy", each job has removed its log again.
start_jobs() {
  mpicc.openmpi -D_GNU_SOURCE -I"$CASES" -o program "$CASES/two-containers.c" || fail "set-up: the program does not build"
  mkdir disk before; make_key
  control || export CONTAINER="unshare --pid --fork --mount-proc"
  for i in 0 1 2; do
    unshare --mount sh -c 'mount -t tmpfs d disk; mount -t tmpfs d before; for p in 1 2; do $CONTAINER "$0" agent --listen 127.0.0.1$1:760$p --key "$2" & done; wait' "$FERRY" $i "$SCRATCH/key" &
    await 30 listens 127.0.0.1$i:7601 && await 30 listens 127.0.0.1$i:7602 || fail "set-up: an agent did not start"
  done
  for i in 0 1; do
    mkdir j$i
    (cd j$i; exec "$FERRY" run --job j$i --bind-to none --launcher none --key "$SCRATCH/key" --host 127.0.0.1$i:760$((i + 1)),127.0.0.12:760$((i + 1)) --spares 1 -n 1 "${WRAPPER[@]}" ../program j$i "$1" >>"$OUT" 2>>"$ERR") &
    LAUNCHERS+=($!)
  done
  await 30 test -e j0/ready -a -e j1/ready || fail "set-up: $(complaint)"
}

drain_job() { "$FERRY" drain --job "j$1" "127.0.0.1$1" "${@:2}" >>"$DRAINS" 2>&1; }

each_must_read_its_own() {
  touch j0/stop j1/stop
  JOB_STATUS=0
  for launcher in "${LAUNCHERS[@]}"; do wait "$launcher" || JOB_STATUS=$?; done
  must_be_right "j0 reads j0" "j1 reads j1"
}
