# MUST MOVE: a process that cannot reach the rank's files waits for a hung file server, with its mappings locked.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
. "$CASES/stuck-stranger.bash"
start_stranger
drain 1
end_stranger
finish
must_move result result
