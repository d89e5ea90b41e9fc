# MUST MOVE: the spare has a limit of memory. So has another user, of 100 MiB, who claims a terabyte as agents do: for his own process,
# under the spare's limit, for root's process, and from another pid namespace. In a control run nothing is drained.
. "$CASES/others.bash"
. "$HERE/cases/memory/memory-limit.inc"
build idle.c
limit_nodes_0_and_2 500
mkdir "$CGROUP/1" && echo $((100 << 20)) >"$CGROUP/1/$LIMIT_FILE"
sh -c 'echo $$ >"$CGROUP/1/cgroup.procs"; exec "$@"' - "${STRANGER[@]}" /usr/bin/python3 -c '
import os, signal, socket, sys
spare, here, own = int(sys.argv[1]), os.stat("/proc/self/ns/pid").st_ino, os.getpid()
claims = []
for job, (group, namespace, pid) in enumerate([(0, here, own), (spare, here, own), (0, here, 1), (0, 7, own)]):
    claims.append(socket.socket(socket.AF_UNIX))
    claims[-1].bind(f"\0ferry-claim-{job:x}-{group:x}-{namespace:x}-{pid:x}-100000-100000-100000")
print("claimed", flush=True)
signal.pause()' "$(stat -c %i "$CGROUP/2")" >"$SCRATCH/claimed" &
await 30 test -s "$SCRATCH/claimed" || fail "set-up: nothing is claimed"
start -n 2 ./program
drain 1
finish
must_move "rank "{0,1}" "{begins,ends}
