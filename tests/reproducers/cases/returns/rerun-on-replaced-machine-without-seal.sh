# As rerun-on-machine-with-successor, but the old machine's disk has failed before the drain, and so has taken no seal.
FAILING_DISK=1 MOUNT=,errors=remount-ro
. "$CASES/rerun-on-machine-with-successor.sh"
