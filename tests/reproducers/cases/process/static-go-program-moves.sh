# MUST MOVE: an ordinary user's static Go program keeps asking for groups and for a process outside the job, beside a stream of signals.
# It is moved twice, and its answers never change.
. "$CASES/go-tool.bash"
NODES=(--local 3 --spares 2)
start -n 1 sh -c './tool $(cat lock) ready; :'
drain 0
drain 0
finish
must_move "lives: true, $answer"
