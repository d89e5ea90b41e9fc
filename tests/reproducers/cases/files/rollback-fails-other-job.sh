# Two jobs leave a node. The model goes back to its previous checkpoint by a rename, and ends. The other job, which has never opened those files, then exits 125.
# Rule (MUST MOVE): both jobs end with 0, and the node has the one checkpoint. In a control run the ranks stay.
# Cause, by reading: is_superseded (merge.cpp) takes an older file in a new inode for another job's duplicate, and nothing tells it that this one is the model's early copy.
# SECONDS: 300
. "$CASES/two-jobs.bash"
start_both
rank 0 'echo "day 9" >restart.old; sleep 0.1; echo "day 18" >restart'
control || drain_both
rank 0 'mv restart.old restart'
comes_true 30 'grep -q 9 restart' || fail "set-up: no early copy"
end_both
found=$(at_home 'grep -H "" restart*' | xargs)
[[ "$STATUSES $found" == "0 0 restart:day 9" ]] || fail "the jobs ended with $STATUSES, and the node has $found: $(said)"
ok
