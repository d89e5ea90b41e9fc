# Two jobs leave one node, and each carries the other's files. The ranks of one remove their marker. The node reboots, and the other job ends first.
# Rule (early-copies.md): the marker does not come back, and both jobs end with 0.
# SECONDS: 300
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run other; echo 9 >run/done; echo 9 >run/restart; sync -f .'
install -d -o $OWNER "$TOP/other-orders"
as_other() { ORDERS=$TOP/other-orders WORK=$DISK/other JOB=${OTHER:-} "$@"; }
start_other() { start_job "$@"; OTHER=$JOB; }
as_other start_other -n 1 --spares 1 --rejoin manual --job other
as_other rank 0 true
start_job -n 1 --spares 1 --rejoin manual --job ocean
rank 0 true
ferry drain $N0 --job other >>"$DRAINS" 2>&1
must_drain $N0 --job ocean
rank 0 'rm done'
comes_true 40 'test ! -e done' || fail "the first node keeps the marker"
as_other rank 0 'echo 1 >result'
switch_off $N0
connect $N0
as_other end_job
((JOB_STATUS == 0)) || fail "the other job ended with $JOB_STATUS: $(said)"
at_home 'test ! -e done' || fail "the other job has brought the marker back"
end_job
left=$(on $N0 'grep -r . | sort | xargs')
[[ "$JOB_STATUS $left" == "0 other/result:1 run/restart:9" ]] || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
