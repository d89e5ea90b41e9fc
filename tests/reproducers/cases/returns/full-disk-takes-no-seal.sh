# A node is drained while its disk has no free block.
# Rule (seals.md): MUST MOVE. No part of a seal is left, and the files come home once there is room. In a control run the disk has room.
. "$CASES/store.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir filler'; done
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual --same-everywhere "$DISK/filler"
rank 0 true
control || on $N0 'cd filler; cat /dev/zero >large || sync -f .; while echo 1 >$((count += 1)); do sync -f .; done' 2>/dev/null
must_drain $N0
control || ! on $N0 'ls .ferry-store-seal-*' || fail "the full disk has $(on $N0 'ls -l .ferry-store-seal-*')"
on $N0 'rm -f filler/*'
rank 0 'echo "day 18" >restart'
end_job
[[ "$JOB_STATUS $(at_home)" == "0 day 18" ]] || fail "the job ended with $JOB_STATUS and \"$(at_home)\" at home: $(complaint)"
ok
