# ferry 0.2.0 has left a killed job's stores on two disks of its spare. `ferry recover` runs before the second, with the output, is mounted.
# Rule (files-go-home.md): it exits 1 while a copy is missing, and brings it home later. In a control run both disks are mounted.
AS_USER=0 DISK_SIZE=4M
. "$CASES/store.bash"
mount -t tmpfs site /mnt || skip "needs /mnt"
DISK=/mnt/disk # a store names its root
mkdir /mnt/other
make_site 2
mount_others() { for node in $N0 $N1; do inside $node mount -o loop "$SCRATCH/other-$node" /mnt/other; done; }

# PACK=FILE made the archive, with FERRY naming a build of 0.2.0.
if [[ -n ${PACK:-} ]]; then
  for node in $N0 $N1; do make_disk "$SCRATCH/other-$node"; done
  mount_others
  for node in $N0 $N1; do on $node 'rmdir /mnt/other/lost+found'; done
  on $N0 'echo settings >/mnt/other/namelist'
  leave_store --local-dir /mnt/other
  sleep 2
  kill_job
  for node in $N0 $N1; do unmount_disk $node; inside $node umount /mnt/other; done
  cp -r "$FERRY_HOME/returns" "$SCRATCH"
  sed -i "s|$SCRATCH|@SCRATCH@|g" "$SCRATCH"/returns/*
  tar -C "$SCRATCH" -cSJf "$PACK" returns {disk,other}-{$N0,$N1}
  ok
fi

for node in $N0 $N1; do unmount_disk $node; done
tar -C "$SCRATCH" -xf "$CASES/two-disks-of-0.2.tar.xz" || fail "set-up: cannot unpack"
sed -i "s|@SCRATCH@|$SCRATCH|g" "$SCRATCH"/returns/*
mkdir -p -m 700 "$FERRY_HOME" && mv "$SCRATCH/returns" "$FERRY_HOME"
mount_others
mount_disk $N0
[[ -z ${STRAY_FILE:-} ]] || on $N1 "touch $STRAY_FILE"
control || must_not_recover
mount_disk $N1
must_recover
ok
