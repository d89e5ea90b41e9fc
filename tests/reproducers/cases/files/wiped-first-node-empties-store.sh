# The job's directory is wiped on the drained node, whose agent stays. ferry then deletes the rank's own output from the store too.
# Rule (files-go-home.md): a working directory that has lost every file gets all back, and the rank keeps its files. In a control run nothing is wiped.
# Cause: find_files_to_give_up (early_removals.cpp) takes every missing copy for the script's work, also if the working directory has gone. Only the return asks that.
# SECONDS: 300
. "$CASES/files.bash"
DISK_SIZE=256M make_site 2
on $N0 'mkdir run; echo "day 0" >run/input'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'for day in 1 2 3 4; do head -c 5M /dev/urandom >history.$day; done; sync -f .'
comes_true 40 'test -e history.4' || fail "set-up: no early copy"
control || on $N0 'rm -r run'
for day in {1..10}; do rank 0 "echo $day >>log; sleep 1"; done
rank 0 "ls history.* 2>/dev/null | wc -l >$ORDERS/count"
end_job
at_rank=$(<"$ORDERS/count") found=$(on $N0 'find . -name "history.*" | wc -l')
[[ "$JOB_STATUS $at_rank $found" == "0 4 4" ]] || fail "status $JOB_STATUS; of 4 files the rank has $at_rank, and the first node $found under any name: $(said)"
ok
