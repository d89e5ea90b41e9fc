# MUST MOVE: three ranks ignore SIGCHLD, so the kernel keeps no figure for their helpers. A file has filled their control group's cache, so its peak is its limit.
# The empty spare has the same limit, 400 MiB. Rule: the drain succeeds.
. "$CASES/memory-limit.inc"
limit_nodes_0_and_2 400
start -n 3 --slots 3 --ppn 3 python3 -c 'if True:
  import os, signal, time
  signal.signal(signal.SIGCHLD, signal.SIG_IGN)
  if os.environ["FERRY_RANK"] == "0": os.system("truncate -s 500M holes; cat holes >/dev/null; rm holes; : >ready")
  while not os.path.exists("stop"): time.sleep(0.1)
  print("done")'
drain 0 --to 127.0.0.12
finish
must_move done done done
