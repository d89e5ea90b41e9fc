# Two independent ranks of one node write a restart file each, and leave it one after the other. The drained node reboots with its disk intact.
# Rule (files-go-home.md): a duplicate that its own rank has since rewritten is dropped, and the job ends with 0. In a control run the node does not reboot.
. "$CASES/site.bash"
make_site 3
HOSTS=$N0:2,$N1,$N2
on $N0 'mkdir run'
start_job -n 2 --spares 2 --independent-ranks --rejoin manual
write() { rank "$1" "echo 'day $2' >draft.$1; mv draft.$1 restart.$1; sync -f ."; }
for each in 0 1; do write $each 9; done
ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
for each in 0 1; do write $each 18; done
must_drain $N0 --to $N2
control || kill_nodes $N0
slow_link $N2 200kbit # so that the other copy comes home first
rank 1 'seq 20000'
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS, and \"$(on $N0 'cat run/*.ferry-*')\" is called its version: $(grep -m1 'both are kept' "$ERR")"
[[ $(on $N0 'cat run/restart*' | xargs) == "day 18 day 18" ]] || fail "the node has $(on $N0 'grep -r . .')"
ok
