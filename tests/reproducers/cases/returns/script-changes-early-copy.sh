# The script adds a line to the early copy of a result, and the rank then writes that result anew.
# Rule (early-copies.md): no later copy replaces the script's version. Both are kept, with 125. In a control run the script writes nothing.
. "$CASES/early.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo first >result'
await_at_home result first
control || on $N0 'echo note >>run/result'
rank 0 'echo second >result; echo 1 >later'
await_at_home later 1
end_job
control && { has_at_home result second && ((JOB_STATUS == 0)) && ok; }
has_at_home result note && has_at_home 'result.ferry-*' second && ((JOB_STATUS == 125)) || fail "status $JOB_STATUS, and the node has $(files_at_home)"
ok
