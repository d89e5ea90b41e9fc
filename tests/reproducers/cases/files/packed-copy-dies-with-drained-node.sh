# The script compresses an early copy, and the drained node then loses power. The store has dropped the file, though the archive was not yet on a disk.
# Rule (early-copies.md): the drained node may lose power at any time, so the output is still there, packed or not. In a control run the node has written the archive out.
# With GONE=1 the script only renames the copy, and the node stays off. The spare must then have the file.
# Cause: give_up_files (early_removals.cpp) asks only whether the copy has lost its name, and not whether its successor is on a disk, or has left the drained node.
# SECONDS: 300
. "$CASES/files.bash"
DISK_SIZE=256M make_site 2
on $N0 'mkdir run run/kept'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 "head -c 20M /dev/urandom >draft; cksum <draft >$ORDERS/sum; sync draft; mv draft history; sync -f ."
comes_true 40 'test -e history' || fail "set-up: no early copy"
if [[ -z ${GONE:-} ]]; then at_home 'gzip -1 history'; elif ! control; then at_home 'mv history kept/'; fi
! control || inside $N0 sync -f "$DISK"
for day in {1..5}; do rank 0 "echo $day >>log; sleep 1"; done
lose_power $N0
[[ -n ${GONE:-} ]] && node=$N1 || { node=$N0; connect $N0; }
end_job
sums=$(on $node 'for file in $(find . -type f -name "history*"); do zcat -f $file | cksum; done' 2>&1)
grep -qxFf "$ORDERS/sum" <<<"$sums" || fail "status $JOB_STATUS, and the output is gone; $node has: $(on $node 'find . -type f -name "history*" -printf "%p of %s bytes "')"
ok
