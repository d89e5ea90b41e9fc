# As container-on-unmounted-server, but the launcher runs on the file server itself, which exports the working directory from a disk of its own.
SERVES_ITSELF=1
. "$CASES/container-on-unmounted-server.sh"
