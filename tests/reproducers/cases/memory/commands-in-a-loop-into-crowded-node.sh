# MUST MOVE: rank 1 has 100 MiB, and has run 100 commands in turn, which took 8 MiB each. It runs more of them. Its node has no control group of its own.
# It joins rank 0, whose node has 600 MiB. Rule: the drain succeeds with no --accept.
. "$CASES/memory-limit.inc"
cc -static -o take "$CASES/take.c"
limit_node_0 600
start -n 2 --slots 2 --ppn 1 python3 -c 'if True:
  import itertools, os, time
  works = os.environ["FERRY_RANK"] == "1"
  state = b"1" * (works * 100 << 20)
  for step in itertools.count():
    if works and step < 100: os.waitpid(os.posix_spawn("./take", ["take", "8", "0"], os.environ), 0)
    if works and step >= 100: os.system(": >ready")
    if os.path.exists("stop"): break
    time.sleep(0.1)
  print("done")'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move done done
