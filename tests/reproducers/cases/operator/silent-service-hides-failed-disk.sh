# The health command is the manual's, with a metadata service on loopback that does not answer. A spare's disk fails.
# Rule: that spare is closed. In a control run the service answers that there is no notice.
. "$CASES/operator.bash"
need curl; need mkfs.ext4
mkdir disk
set_up_node() { mkfs.ext4 -q "$SCRATCH/disk$1" 16M; mount -o loop "$SCRATCH/disk$1" disk; }
start_own_nodes
if control; then
  mkdir -p computeMetadata/v1/instance
  printf FALSE >computeMetadata/v1/instance/preempted
  printf NONE >computeMetadata/v1/instance/maintenance-event
  python3 -m http.server --bind 127.0.0.1 8000 &>/dev/null &
  await 10 listens 127.0.0.1:8000
fi
build ../control/idle.c
start -n 2 --health-period 1 --health-command "ferry-health-reclaim gcp http://127.0.0.1:8000 && ferry-health-disk $PWD/disk" ./program
nsenter --mount --target "$(node_field 127.0.0.12 pid)" python3 -c 'import fcntl, os, struct, sys
disk = os.open(sys.argv[1], os.O_RDONLY)
assert os.major(os.fstat(disk).st_dev) == 7
fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))' "$PWD/disk" || fail "set-up: cannot shut the disk down"
await 15 is_closed 127.0.0.12 || fail "after 15 s the node with the failed disk is still $(node_field 127.0.0.12 state)"
finish
must_be_right "${BOTH[@]}"
