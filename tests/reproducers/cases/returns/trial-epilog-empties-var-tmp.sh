# See trial-unknown-late-mount.
EPILOG=1
. "$CASES/trial-unknown-late-mount.sh"
