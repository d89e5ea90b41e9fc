# A checkpoint has two files and the marker `done`, all from before the drain. The moved rank removes the marker and an old directory, and replaces one file.
# Rule (early-copies.md): the first node shows only states that the group has had, so the marker goes there too, and comes and goes with later checkpoints.
# SECONDS: 300
. "$CASES/files.bash"
make_site 3
on $N0 'mkdir run'
start_job -n 1 --spares 2 --rejoin manual
rank 0 'mkdir day.1; echo 1 >day.1/field; echo 9 >ice; echo 9 >ocean; echo 9 >done'
drain_first_node --to $N1
shows() { comes_true 60 "test \"\$(grep -r . | sort | xargs)\" = '$1'" || fail "the first node has \"$(at_home 'grep -r . | sort | xargs')\", and not \"$1\""; }
rank 0 'rm -r done day.1; echo 18 >draft; mv draft ice'
shows "ice:18 ocean:9"
control || ferry move 0 --to $N2 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
rank 0 'echo 18 >draft; mv draft ocean; mkdir day.1; echo 2 >day.1/field; echo 18 >done'
shows "day.1/field:2 done:18 ice:18 ocean:18"
rank 0 'rm done; echo 27 >draft; mv draft ice'
shows "day.1/field:2 ice:27 ocean:18"
end_job
left=$(on $N0 'grep -r . | sort | xargs; ls -A')
[[ $JOB_STATUS == 0 && $(echo $left) == "run/day.1/field:2 run/ice:27 run/ocean:18 run" ]] || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
