# A rank removes one file, renames another and closes a third, and is moved. Its first node loses power before it has written that out.
# The rank then syncs its disk, with success. The changes must come home, or the status must not be 0.
. "$CASES/site.bash"
MOUNT=,commit=300 make_site 2
on $N0 'mkdir run; cd run; for name in lock restart.new secret; do echo $name >$name; done; sync -f .'
start_job -n 1 --spares 1 --rejoin manual
rank 0 'rm lock; mv restart.new restart; chmod 600 secret'
ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
control && inside $N0 sync -f "$DISK"
lose_power $N0
connect $N0
rank 0 'sync -f .'
end_job
found=$(on $N0 'cd run; echo $(ls -I "*.before-ferry-*"; stat -c %a secret)')
((JOB_STATUS != 0)) || [[ $found == "restart secret 600" ]] || fail "status 0 with \"$found\" in place of \"restart secret 600\""
ok
