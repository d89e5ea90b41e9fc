# MUST NOT HARM: the administrator has given the user one file in a system directory, which the job updates.
# Rule: the drain is refused, as it is for such a file elsewhere, or the rank still reads what it has written and synced.
AS_USER=1
. "$CASES/steps.bash"
top=${TOP:-/opt}
[[ $FERRY != $top/* ]] || skip "ferry is in $top"
staging="mount -o loop $SCRATCH/system\$0 $top; mkdir $top/model; echo 'day 0' >$top/model/state; chown $OWNER $top/model/state"
for node in 0 1 2 3; do mkfs.ext4 -q -I 256 "$SCRATCH/system$node" 16M || skip "needs mkfs.ext4"; done
for node in 0 1 2; do on_node $node bash -ec "$staging" $node; done
bash -ec "$staging" 3
rank "echo 'day 9' >$top/model/state; sync $top/model/state"
move_on
rank "cat $top/model/state"
must_come_home_or_stay
