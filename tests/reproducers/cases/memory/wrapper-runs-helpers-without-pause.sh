# MUST MOVE: the wrapper of rank 1 has run python and gzip in turn without a pause. Each python took 100 MiB.
# It joins rank 0, whose node has 400 MiB. Rule: the drain succeeds with no --accept, though the source has no control group of its own.
. "$CASES/memory-limit.inc"
limit_node_0 400
start -n 2 --slots 2 --ppn 1 bash -c '
  if [ $FERRY_RANK = 1 ]; then
    for round in {1..30}; do python3 -ISc "b\"1\" * (100 << 20)"; gzip </etc/passwd >/dev/null; done
    : >ready
  fi
  until [ -e stop ]; do sleep 0.1; done; echo done'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move done done
