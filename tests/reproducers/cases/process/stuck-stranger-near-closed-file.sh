# MUST MOVE: as stuck-stranger-near-files, but the rank has closed its file, so no other process is asked about it.
# Rule: the drain succeeds with no option, and the job ends with 0 and the undisturbed output.
CLOSED=1
. "$CASES/stuck-stranger.bash"
start_stranger on_node 1
drain 1
end_stranger
finish
must_move result result
