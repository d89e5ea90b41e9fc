# drains_under_limit MEBIBYTES DRAINS: 32 idle ranks of about 10 MB fill a node, and all of the job has that `ulimit -v`. A control has no limit.
drains_under_limit() {
  build ../control/idle.c
  control || LAUNCH_UNDER=(prlimit --as=$(($1 << 20)))
  NODES=(--local 2 --spares 1)
  start --oversubscribe -n 32 ./program
  local node began=$SECONDS
  for ((drains = 0; drains < $2 && SECONDS - began < 60; drains++)); do
    node=$(status ranks 0 node) || break
    "$FERRY" drain "$node" --timeout 20 >>"$DRAINS" 2>&1 || DRAIN_STATUS=$?
    "$FERRY" undrain "$node" >/dev/null
    ! grep -q '^terminate called' "$ERR" || break
  done
  finish
  mapfile -t OUTPUT < <(printf 'rank %d begins\n' {0..31} && printf 'rank %d ends\n' {0..31})
}
