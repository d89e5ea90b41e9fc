# MUST NOT HARM: the job has no TMPDIR, and a rank lists a directory in the one that ferry supplies, on ext4. DISK=tmpfs uses that.
# Rule: the drain is refused, or the directory lists in the order that it had.
export DISK=${DISK:-ext4}
set_up_node() {
  [[ $DISK == ext4 ]] || { mount -t tmpfs tmp "$TMPDIR"; return; }
  mkfs.ext4 -q "$SCRATCH/disk$1" 64M; mount -o loop "$SCRATCH/disk$1" "$TMPDIR"
}
start_own_nodes
build listing-order.c
LAUNCH_UNDER=(env -u TMPDIR)
start -n 2 ./program tmpdir
drain 1
finish
must_not_harm "rank "{0,1}" has 0 names in another place"
