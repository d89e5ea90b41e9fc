# A notice comes while the ranks of a failed drain in waves come back. They return to the dying node, and its drain exits 1 though every rank can move.
# MUST MOVE: a node is empty in time if a plain copy fits the notice. The nodes share their disks, so there is no gate.
# Cause: Parting::on_notice() turns only a gated group forward, and the order that joins the drain inherits its old refusal.
# Control: the same notice just after the first drain has ended.
# CPUS: 4
need_mpi4py
need tc
cat >program.py <<'END'
import os, time
from mpi4py import MPI
rank, state, pipe = MPI.COMM_WORLD.rank, bytearray(os.urandom(1 << 20)) * 40, ()
open("ready", "w").close()
while not MPI.COMM_WORLD.allreduce(os.path.exists("stop")):
    if rank == 0 and os.path.exists("obstacle"):
        pipe = pipe or os.pipe2(os.O_DIRECT)  # which refuses every move
    elif pipe:
        pipe = os.close(pipe[0]) or os.close(pipe[1])
        open("movable", "w").close()
    time.sleep(0.01)
END
logged() { grep -qs "$1" "$FERRY_HOME"/logs/*; }
NODES=(--local 2 --spares 1)
start -n 4 /usr/bin/python3 program.py
tc qdisc add dev lo root tbf rate 300mbit burst 1mb latency 20ms
"$FERRY" drain local0 --method waves >"$SCRATCH/first.log" 2>&1 &
first=$!
await 30 logged "to local1: committed" && touch obstacle
await 30 logged "come back" || fail "set-up: no way back"
rm obstacle
await 10 test -e movable
! control || wait $first
"$FERRY" drain local0 --deadline 60 >"$DRAINS" 2>&1
DRAIN_STATUS=$?
finish
must_move
