# A moved rank renames a colleague's file, and goes on for a while.
# Rule (early-copies.md): the file gets no early copy, which would be the user's own, so it has its owner under the new name.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
inside $N0 sh -ec "echo grid >'$DISK/run/grid'; chown 1234:1234 '$DISK/run/grid'"
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 'mv grid grid.used; echo 9 >mark'
comes_true 60 'test -e mark' || fail "set-up: no early copy comes"
end_job
left=$(at_home 'stat -c %n:%u grid*')
[[ "$JOB_STATUS $left" == "0 grid.used:1234" ]] || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
