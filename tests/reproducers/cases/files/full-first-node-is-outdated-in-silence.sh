# The first node's disk is full, so a new checkpoint gets no copy. The script reads the old one, and ferry does not say so.
# Rule (early-copies.md): ferry names each file for which the room is too small. In a control run 1 MiB is free, which is too little as well.
# Cause: EarlyRound::run (early_copies.cpp) must save the list before it answers, and watch_directory has changed it. The holder only logs that error.
# SECONDS: 300
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
on $N0 'head -c 1M /dev/zero >reserve; cat /dev/zero >filler || sync -f .; for more in 1 2 3; do dd if=/dev/zero of=filler.$more bs=1k || sync -f .; done' 2>/dev/null
! control || on $N0 'rm reserve; sync -f .'
rank 0 '{ echo "day 9"; head -c 2M /dev/urandom; } >draft; mv draft restart'
await 25 grep -q "old version.*run/restart" "$ERR" || silent=$(at_home 'head -1 restart')
on $N0 'rm filler*'
end_job
[[ ${silent:-day 9} == "day 9" ]] || fail "after 25 s the script still reads $silent, and ferry has not named the file"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
