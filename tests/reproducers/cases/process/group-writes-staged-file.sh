# MUST MOVE: four ranks of one node have each added a line to a staged file.
# Rule: the drain succeeds, and the job ends with 0 and the undisturbed output.
stage() { echo "day 0" >restart; }
. "$CASES/obey.bash"
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10:4,127.0.0.11:4,127.0.0.12:4 --spares 2)
start -n 4 ./program
for rank in 0 1 2 3; do as $rank "echo $rank >>restart"; done
drain 0
as 0 'cat restart'
finish
must_move "day 0" 0 1 2 3
