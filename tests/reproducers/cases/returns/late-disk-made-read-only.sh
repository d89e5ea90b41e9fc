# A disk is mounted while the job runs, and the rank writes its restart file there. The operator remounts it read-only, and drains the node. The spare has a staged file.
# Rule (local-files.md): the files travel. In a control run the disk stays writable.
AS_USER=1
. "$CASES/site.bash"
make_site 2
on $N1 'echo "day 0" >restart'
unmount_disk $N0
inside $N0 mount --make-rshared /
WORK=$TOP start_job -n 1 --spares 1 --rejoin manual
rank 0 true
mount_disk $N0
rank 0 "echo 'day 9' >'$DISK/restart'; sync -f '$DISK'"
ferry status >/dev/null
control || inside $N0 mount -o remount,ro "$DISK" || fail "set-up: cannot remount"
must_drain $N0
rank 0 "cat '$DISK/restart'"
end_job
must_be_right "day 9"
