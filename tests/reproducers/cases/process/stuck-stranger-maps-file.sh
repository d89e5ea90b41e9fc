# MUST MOVE: a process that has mapped the rank's file, and closed it, waits for a hung file server with its mappings locked.
# Rule: a drain names that process, and succeeds with --accept. The job ends with 0 and the undisturbed output.
. "$CASES/stuck-stranger.bash"
start_stranger on_node 1 env ALSO_MAPPED=disk/result.1
drain 1
grep -q "process $STRANGER here is stuck.*--accept local-sharing" "$DRAINS" && named=true || named=false
DRAIN_STATUS=0
drain 1 --accept local-sharing
end_stranger
finish
control || $named || fail "no refusal names the process: $(drain_complaint)"
must_move result result
