# MUST MOVE: rank 0 updates a staged file, and its node is drained and opened again. Rank 1, on another node, works beside its own copy, and is drained onto the first.
# Rule: both drains succeed, and the job ends with 0.
stage() { echo input >restart; echo input >grid; }
. "$CASES/obey.bash"
NODES=(--launcher none --key "$SCRATCH/key" --spares 1 --host 127.0.0.10,127.0.0.11,127.0.0.12)
start -n 2 ./program
as 0 "echo more >>restart"; as 1 "cat grid >/dev/null"
drain 0
control || "$FERRY" undrain 127.0.0.10 >>"$DRAINS" 2>&1
drain 1
finish
must_move
