# Two jobs leave a node, which reboots. The script adds a line to the early copy of the model's report, and the model ends. The other job, which has never opened that file, then exits 125.
# Rule (MUST MOVE): both jobs end with 0, and the node has the one report. In a control run the node does not reboot.
# Cause: the first return removes the list that heed_others_early_copies (early_base.cpp) needs, and leaves no news of a name that it has not written.
# SECONDS: 300
. "$CASES/two-jobs.bash"
start_both
rank 0 'echo "day 9" >report'
drain_both
control || reboot_cleanly
undrain_both
rank 0 'echo "day 18" >draft; mv draft report'
comes_true 30 'grep -q 18 report' || fail "set-up: no early copy"
at_home 'sed -i "\$a checked" report'
sleep 6
end_both
found=$(at_home 'grep -H "" report*' | xargs)
[[ "$STATUSES $found" == "0 0 report:day 18 report:checked" ]] || fail "the jobs ended with $STATUSES, and the node has $found: $(said)"
ok
