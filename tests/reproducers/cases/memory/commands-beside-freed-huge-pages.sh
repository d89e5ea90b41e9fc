# MUST MOVE: a small rank runs a command in each step, on a node without a control group of its own. Another program there frees 500 MiB of huge pages.
# The rank joins rank 0, whose node has 300 MiB. Rule: the drain succeeds with no --accept.
. "$CASES/memory-limit.inc"
grep -qv '\[never\]' /sys/kernel/mm/transparent_hugepage/enabled || skip "needs huge pages"
limit_node_0 300
start -n 2 --slots 2 --ppn 1 bash -c ': >ready; until [ -e stop ]; do sleep 0.02; done; echo done'
python3 -c 'if True:
  import mmap
  for _ in range(4):
    with mmap.mmap(-1, 500 << 20, mmap.MAP_PRIVATE) as array:
      array.madvise(mmap.MADV_HUGEPAGE)
      array[::4096] = b"1" * (500 << 8)'
drain 1 --to 127.0.0.10 --method stop-and-copy
finish
must_move done done
