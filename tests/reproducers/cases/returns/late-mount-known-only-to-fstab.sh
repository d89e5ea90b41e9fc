# As late-mount-on-littered-directory, but the first node has no disk there. The spare's fstab lists the mount.
ONLY_IN_FSTAB=1
. "$CASES/late-mount-on-littered-directory.sh"
