# Two jobs leave a node, which reboots. The model removes its old checkpoint and ends. The other job's return then brings that checkpoint back.
# Rule (MUST MOVE): both jobs end with 0, and the node has only the model's last checkpoint. In a control run the node does not reboot.
# With MOVED=1 the script moves the model's last checkpoint away, and the other job puts the one from before the drain under that name.
# Cause: the first return removes its list of copies, and the news that it leaves do not keep the other job from restoring a missing name.
# SECONDS: 300
. "$CASES/two-jobs.bash"
start_both
rank 0 'echo "day 9" >restart.9'
drain_both
control || reboot_cleanly
undrain_both
[[ -z ${MOVED:-} ]] || rank 0 'echo "day 18" >draft; mv draft restart.9'
if [[ -n ${MOVED:-} ]]; then
  comes_true 30 'grep -q 18 restart.9' || fail "set-up: no early copy"
  at_home 'mv restart.9 restart.18'
else
  rank 0 'echo "day 18" >restart.18; rm restart.9'
fi
sleep 6
end_both
found=$(at_home 'grep -H "" restart*' | xargs)
[[ "$STATUSES $found" == "0 0 restart.18:day 18" ]] || fail "the jobs ended with $STATUSES, and the node has $found: $(said)"
ok
