# Another program of the user's keeps a state file on the node, and renews it by a rename, as an editor or a cron job does. The job never touches it.
# The node is drained and rebooted with its disk intact, and the program runs again. Rule: MUST NOT HARM; a file that the group has not changed is left alone.
# In a control run the node does not reboot.
. "$CASES/site.bash"
make_site 2
renew() { on $N0 "echo $1 >monitor/draft; mv monitor/draft monitor/state; sync -f ."; }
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
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(grep -m1 'both are kept' "$ERR")"
[[ $(on $N0 'cat run/* monitor/*' | xargs) == "day 18 friday" ]] || fail "the node has $(on $N0 'grep -r . .')"
ok
