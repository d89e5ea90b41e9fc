# MUST MOVE: four MPICH ranks on one node, whose /dev/shm, /var/tmp and /tmp are all `--same-everywhere`. So is some input in /dev/shm.
# Rule (local-files.md): MPI can make its files in /dev/shm, and only that input is read-only there.
. "$CASES/other_mpis.bash"
NAME=../process/quiet build_with mpich
set_up_node() { mount -t tmpfs shm /dev/shm && mkdir /dev/shm/input; }
start_own_nodes
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.0.10,127.0.0.11 --spares 1)
start -n 4 --same-everywhere={/dev/shm,/dev/shm/input,/var/tmp,/tmp} --local-dir "$PWD" \
  sh -ec './program; touch /dev/shm/new; touch /dev/shm/input/new 2>&1 | grep -o Read-only'
drain 0
finish
must_move Read-only{,,,}
