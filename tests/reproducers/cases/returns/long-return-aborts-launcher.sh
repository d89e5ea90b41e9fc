# A drained first node has no agent when the job ends, so the launcher starts one. The files then take over two minutes to come home. A case may not last that long, so the launcher's clock jumps.
# Rule (files-go-home.md): `ferry run` returns with the job's status once the files are back. In a control run they take only seconds.
. "$CASES/site.bash"
make_site 3
cc -shared -fPIC -D_GNU_SOURCE -o later.so "$CASES/$NAME.c" || fail "the case's library does not build"
for node in $N0 $N1; do on $node 'mkdir run'; done
as_usual=("${AS[@]}")
AS+=(env "LD_PRELOAD=$PWD/later.so")
start_job -n 2 --spares 1
AS=("${as_usual[@]}")
rank 1 'echo day 1 >result'
must_drain $N1
kill_nodes $N1
rank 1 'echo day 9 >result; head -c 8M /dev/urandom >field; sync result field'
slow_link $N2 8mbit
touch "$ORDERS/stop"
await 40 is_staging $N1 || fail "set-up: the files are not on their way: $(complaint)"
control || touch two-minutes-later
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS, and its first node has \"$(on $N1 'cat run/result')\": $(tail -1 "$ERR")"
[[ $(on $N1 'cat run/result') == 'day 9' ]] || fail "status 0, but the result is outdated"
ok
