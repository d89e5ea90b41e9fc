# After a move every node mounts a server, as an automounter does. The rank must read it.
AS_USER=1
need bindfs
. "$CASES/machines.bash"
make_machines 2
mkdir /run/export; echo input >/run/export/mesh
for node in $N0 $N1; do inside $node sh -ec 'mkdir /var/project; mount --make-shared /'; done
WORK=/var/tmp start_job -n 1 --spares 1 "${SHARED[@]}"
rank 0 true
must_drain $N0
for node in $N0 $N1; do inside $node bindfs /run/export /var/project; done
rank 0 'cat /var/project/mesh 2>&1 || true'
end_job
must_move input
