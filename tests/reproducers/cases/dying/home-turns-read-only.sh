# MUST MOVE: errors make the disk with the home read-only while the job runs. $FERRY_HOME is not set, and /var/tmp is another disk.
build ../control/idle.c
unset FERRY_HOME; export HOME=$SCRATCH/user
mkdir "$HOME"; mount --bind "$HOME" "$HOME"; mount -t tmpfs other /var/tmp
start -n 2 ./program
control || unshare --mount sh -ec 'mount -o remount,bind,ro "$HOME"; exec "$0" drain local1' "$FERRY" >"$DRAINS" 2>&1 || DRAIN_STATUS=$?
finish
must_move "rank "{0,1}" "{begins,ends}
