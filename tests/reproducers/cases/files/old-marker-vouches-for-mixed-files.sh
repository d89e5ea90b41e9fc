# The model removes `done`, replaces its two restart files one after the other, and makes `done` again. The first node shows the old marker beside one new and one old file.
# Rule (early-copies.md): the first node shows only states that the group has had. In a control run the ranks stay.
# Cause: without_last_versions (early_copies.cpp) keeps a removed copy while any later file is being written, here a draft, and the round names the finished files all the same.
# SECONDS: 300
. "$CASES/files.bash"
DISK_SIZE=256M make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 'echo "day 9" >ice; echo "day 9" >ocean; echo 9 >done'
comes_true 40 'test -e done' || fail "set-up: no early copy"
is_mixed() { [[ $(at_home 'cat done; head -qn1 ice ocean; cat done' 2>&1 | xargs) == "9 day 18 day 9 9" ]]; }
{ await 10 is_mixed && sleep 1 && is_mixed && touch "$SCRATCH/mixed"; } &
watcher=$!
rank 0 'rm done; echo "day 18" >draft; mv draft ice
  { echo "day 18"; for part in $(seq 50); do head -c 400K /dev/urandom; sleep 0.1; done; } >draft; mv draft ocean; echo 18 >done'
wait $watcher
end_job
[[ ! -e $SCRATCH/mixed ]] || fail "for over a second, the first node has done beside ice of day 18 and ocean of day 9"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
