# MUST MOVE: a rank has synced a restart file in the TMPDIR that ferry gave it. After the drain both nodes lose power.
# Rule: one of the nodes' disks has the file.
need mkfs.ext4
need debugfs
[[ -e /dev/loop-control ]] || skip "needs loop devices"
build obey.c
for i in 0 1 2; do truncate -s 64M "disk$i.img" && mkfs.ext4 -q "disk$i.img" || skip "cannot make a disk"; done
mkdir disk
set_up_node() { mount -o loop "disk$1.img" disk; export TMPDIR=$PWD/disk; }
start_own_nodes
after_power_loss() {
  rm -rf found && mkdir found && cp "disk$1.img" cut.img || fail "set-up: cannot copy a disk"
  e2fsck -fy cut.img >/dev/null 2>&1
  debugfs -R 'rdump / found' cut.img >/dev/null 2>&1
  find found -type f -exec cat {} +
}
LAUNCH_UNDER=(env -u TMPDIR)
start -n 2 ./program
echo 'echo "restart of day 7" >$TMPDIR/restart; sync $TMPDIR/restart $TMPDIR' >do.1.1; touch go.1
await 60 test -e done.1 || fail "set-up: no file"
after_power_loss 1 | grep -q "day 7" || fail "set-up: the file is not on its disk"
drain 1
# The source shuts down in order, as a drained node does. Then the destination loses power.
nsenter --mount --target "$(ss -Hltnp src 127.0.0.11:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p')" sync -f "$PWD/disk"
at_source=$(after_power_loss 1 | grep -c "day 7")
at_destination=$(after_power_loss 2 | grep -c "day 7")
finish
((DRAIN_STATUS != 0 || at_source + at_destination > 0)) || fail "the drain exited with 0, and no disk has the synced file"
must_move
