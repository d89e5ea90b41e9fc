# As container-launched-on-file-server, but the server is of a kind that has no table of exports. The spare's fstab lists the mount.
SERVES_ITSELF=without-table
. "$CASES/container-on-unmounted-server.sh"
