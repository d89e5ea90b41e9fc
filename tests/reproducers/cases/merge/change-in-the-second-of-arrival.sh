# MUST MOVE: on disks with whole seconds, a rank appends to its log just after its move.
# Rule: the line comes home. This is a race: a pass proves less than a failure.
MKFS="-I128"
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'echo "day 1" >log'
until [[ $EPOCHREALTIME == *.0[2-9]* ]]; do sleep 0.01; done
control || must_drain $N0
rank 0 'echo "day 2" >>log'
end_job
[[ $(on $N0 'tail -1 run/log') == "day 2" ]] || fail "status $JOB_STATUS, and the log lacks its last line"
ok
