# An ordinary user's rank writes to a colleague's file, and its first node loses that with its power.
# The write must come home to a file that is still the colleague's, or the status must not be 0.
AS_USER=1
. "$CASES/site.bash"
MOUNT=,commit=300 make_site 2
on $N0 'mkdir run; echo 1 >run/table; chmod 666 run/table'
inside $N0 sh -ec "chown 1234:1234 '$DISK/run/table'; sync -f '$DISK'" || fail "set-up: cannot stage the file"
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo 2 >>table'
ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
control && inside $N0 sync -f "$DISK"
lose_power $N0
connect $N0
rank 0 'sync -f .'
end_job
found=$(on $N0 'stat -c %u run/table; cat run/table' | xargs)
[[ $JOB_STATUS != 0 || $found == "1234 1 2" ]] || fail "status 0, but the owner and the lines are: $found"
ok
