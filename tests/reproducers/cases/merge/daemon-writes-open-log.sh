# MUST MOVE: a daemon of root's writes to its world-writable log in a system directory, which the job never opens.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
AS_USER=1
. "$CASES/steps.bash"
[[ $FERRY != /opt/* ]] || skip "ferry is in /opt"
staging="mount -o loop $SCRATCH/system\$0 /opt; mkdir /opt/monitor; echo up >/opt/monitor/log; chmod 666 /opt/monitor/log"
for node in 0 1 2; do
  mkfs.ext4 -q -I 256 "$SCRATCH/system$node" 16M || skip "needs mkfs.ext4"
  on_node $node bash -ec "$staging" $node
done
rank 'echo result >out'
on_node 1 bash -c 'echo tick >>/opt/monitor/log'
move_on
must_come_home
