# The first node is off at the job's end. When it is back, the user logs in there and runs `ferry run` with no --host.
# That must start no rank on the outdated files until `ferry recover`. HOW=name lists the node by its name, not its address.
. "$CASES/site.bash"
{ cat /etc/hosts; echo "$N0 n0"; } >"$SCRATCH/hosts"
mount --bind "$SCRATCH/hosts" /etc/hosts
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart; sync restart'
switch_off $N0
end_job
grep -q "$N0 is only cut off" "$ERR" || fail "set-up: the node did not count as silent: $(complaint)"
connect $N0
hosts=
[[ ${HOW:-} != name ]] || hosts="--host n0"
! control || hosts="--launcher ssh --ssh '$SCRATCH/ssh' --host $N0"
read=$(on $N0 "cd run; '$FERRY' run --bind-to none -n 1 $hosts cat restart" 2>>"$ERR") &&
  [[ $read != "day 9" ]] && fail "the new job read \"$read\" and ended with 0"
[[ $read == "day 9" ]] || grep -q 'did not answer when job' "$ERR" || fail "set-up: the new job failed: $(tail -1 "$ERR")"
ok
