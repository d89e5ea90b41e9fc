# MUST MOVE: FERRY_HOME is on a file server, and the drain is given on a host that shares nothing else with the job.
# Rule: no key is left in a file, on the server or on that host.
. "$HERE/cases/control/control.inc"
build idle.c
mkdir exported mounted
serve exported mounted
export FERRY_HOME=$PWD/mounted/home
start -n 2 ./program
key=$(cat /dev/shm/ferry-key-????????????????) || fail "the launcher's host has no key"
control || unshare --mount sh -c 'mount -t tmpfs shm /dev/shm && "$0" drain local1 && ! ls /dev/shm | grep .' "$FERRY" >>"$DRAINS" 2>&1 ||
  fail "on the login node: $(tail -1 "$DRAINS")"
grep -rqs "$key" exported && fail "the job's key went to the file server"
finish
left=$(find exported/home/jobs /dev/shm -type f)
[[ -z $left ]] || fail "$left is left"
must_move "${BOTH[@]}"
