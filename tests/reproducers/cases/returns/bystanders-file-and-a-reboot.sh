# Another program of the user's keeps a state file on the node, and renews it by a rename, as an editor or a cron job does. The job never touches it.
# The node is drained and rebooted with its disk intact, and the program runs again.
# Rule (limits.md): new-output-staged-over leaves the same traces. So the node's file keeps its name, the duplicate stays beside it, and the status is 125.
# In a control run the node does not reboot.
. "$CASES/site.bash"
make_site 2
renew() { on $N0 "echo $1 >$STATE/draft; mv $STATE/draft $STATE/state; sync -f ."; }
STATE=${STATE:-monitor}
on $N0 'mkdir run monitor'
renew monday
start_job -n 1 --spares 1
rank 0 true
renew tuesday
must_drain $N0
control || { lose_power $N0; connect $N0; }
renew friday
rank 0 'echo "day 18" >result'
end_job
found="$JOB_STATUS $(on $N0 "cat run/result $STATE/state*" | xargs)"
control && wanted="0 day 18 friday" || wanted="125 day 18 friday tuesday"
[[ $found == "$wanted" ]] || fail "the job ended with $JOB_STATUS, and the node has $(on $N0 'grep -r . .')"
control || grep -q "$STATE/state, so both are kept" "$ERR" || fail "ferry does not name the file"
ok
