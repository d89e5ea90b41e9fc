# MUST MOVE: a system directory is in memory, and has a world-writable file that the job only reads.
# Rule: the drain succeeds, the job ends with 0, and the output and the first node's files are those of a run without ferry.
AS_USER=1
. "$CASES/steps.bash"
[[ $FERRY != /opt/* ]] || skip "ferry is in /opt"
staging='mount -t tmpfs -o mode=755 image /opt; mkdir /opt/model; echo table >/opt/model/table; chmod 666 /opt/model/table'
for node in 0 1 2; do on_node $node bash -ec "$staging"; done
bash -ec "$staging"
sleep 2
rank 'cat /opt/model/table'
move_on
must_come_home
