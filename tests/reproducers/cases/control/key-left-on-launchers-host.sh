# FERRY_HOME is on a file server. A job is started with --detach on a login node, and another login node attaches until its end.
# Rule: no file of the job's is left on the first after the next command there. A control run attaches on the first.
. "$CASES/control.inc"
build idle.c
mkdir exported mounted
serve exported mounted
export FERRY_HOME=$PWD/mounted/home
set_up_node() { mount -t tmpfs shm /dev/shm; }
start_own_nodes
"$FERRY" run --bind-to none "${NODES[@]}" --detach -n 2 ./program
await 30 test -e ready || fail "set-up: the job did not get ready"
touch stop
if control; then "$FERRY" attach; else unshare --mount sh -c 'mount -t tmpfs shm /dev/shm && exec "$0" attach' "$FERRY"; fi >"$OUT" || fail "set-up: attach"
is_clean() { "$FERRY" status; [[ -z $(find /dev/shm -name 'ferry-key-*') ]]; }
await 20 is_clean || fail "$(ls /dev/shm) is left"
ok
