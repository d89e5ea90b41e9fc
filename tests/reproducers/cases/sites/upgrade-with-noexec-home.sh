# The home directories are mounted noexec. ferry's package is installed again under a running job, and a node is then drained.
# Rule (upgrades.md): MUST MOVE. In a control run programs may run from the home directory.
build ../control/idle.c
mkdir "$FERRY_HOME" opt
mount -t tmpfs -o "mode=700,$(control || echo no)exec" home "$FERRY_HOME"
built=${FERRY%/bin/ferry} FERRY=$PWD/opt/bin/ferry
install_ferry() { mkdir -p opt/bin opt/lib; cp -R --remove-destination "$built/bin/ferry" opt/bin/; cp -R --remove-destination "$built/lib/ferry" opt/lib/; }
install_ferry
start -n 2 ./program
await 20 compgen -G "$FERRY_HOME/releases/*/bin/ferry" || fail "set-up: the release was not kept"
sleep 2
install_ferry
"$FERRY" drain local1 >>"$DRAINS" 2>&1
DRAIN_STATUS=$?
finish
must_move "rank "{0,1}" "{begins,ends}
