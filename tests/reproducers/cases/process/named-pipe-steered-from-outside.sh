# MUST NOT HARM: a rank takes orders from a named pipe on its node's disk, which a `sleep` keeps open. The job's script writes one there after the drain.
# Rule: the rank gets it.
build quiet.c
. "$CASES/own_disks.bash"
start -n 1 bash -ec 'mkfifo disk/pipe; sleep infinity >disk/pipe & exec 3<disk/pipe; ./program; head -1 <&3; kill $!'
drain 0
on_node 0 timeout 10 sh -c 'echo order >pipe' || fail "the writer hangs after a drain that exited with $DRAIN_STATUS"
finish
must_not_harm order
