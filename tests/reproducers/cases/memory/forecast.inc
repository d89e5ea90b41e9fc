# check_forecast ARGUMENT...: runs swapped.c with 200 MiB in use, and drains it.
check_forecast() {
  build swapped.c
  start -n 1 ./program "$@"
  sleep 5
  await 10 eval '(($(status nodes 0 drain_bytes) > 100 << 20))'
  local forecast=$(status nodes 0 drain_bytes)
  CONTROL=0 drain 0 --method stop-and-copy
  finish
  ((forecast > 100 << 20)) || fail "status gave $((forecast / 1000000)) MB, and then $(head -1 "$DRAINS")"
  must_move done
}
