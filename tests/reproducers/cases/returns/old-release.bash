# A site whose disks have a fixed path, since a store names its root.
AS_USER=0 DISK_SIZE=4M
. "$CASES/store.bash"
mount -t tmpfs site /mnt || skip "needs /mnt"
DISK=/mnt/disk
make_site 3

# Made stores-of-0.2.tar.xz, with FERRY naming a build of 0.2.0: the disks and records of a job that moved twice and was killed.
pack_killed_job() {
  on $N0 'mkdir -p run/old; cd run; echo "day 0" >restart; for name in scrap input old/file; do echo $name >$name; done'
  start_job -n 1 --spares 2 --rejoin manual
  rank 0 'echo early >early'
  must_drain $N0 --to $N1
  rank 0 'echo "day 9" >restart; rm scrap'
  must_drain $N1 --to $N2
  rank 0 'echo "day 18" >restart; mv old new; echo late >late; sync -f .'
  sleep 2
  kill_job
  pack "$1"
}

# pack FILE: the records, and the disks of N0 and N2. No process may use them.
pack() {
  for node in $N0 $N2; do unmount_disk $node; done
  cp -r "$FERRY_HOME/returns" "$SCRATCH"
  sed -i "s|$SCRATCH|@SCRATCH@|g" "$SCRATCH"/returns/*.json
  tar -C "$SCRATCH" -cSJf "$1" returns "disk-$N0" "disk-$N2"
}

unpack_killed_job() { unpack stores-of-0.2.tar.xz; }
unpack() {
  for node in $N0 $N2; do unmount_disk $node; done
  tar -C "$SCRATCH" -xf "$CASES/$1" || fail "set-up: cannot unpack"
  for node in $N0 $N2; do mount_disk $node; done
  sed -i "s|@SCRATCH@|$SCRATCH|g" "$SCRATCH"/returns/*.json
  mkdir -p -m 700 "$FERRY_HOME" && mv "$SCRATCH/returns" "$FERRY_HOME"
}
