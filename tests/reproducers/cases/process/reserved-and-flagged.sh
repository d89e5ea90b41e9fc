# MUST MOVE: on each node's ext4, XFS and tmpfs, a rank has reserved space within and beyond a file, and has set flags of it and of its directory.
# Rule: the drain succeeds, and the rank finds all that unchanged.
need chattr
need mkfs.xfs
build quiet.c
mkdir ext4 xfs tmpfs
for i in 0 1 2; do
  truncate -s 64M ext4.$i && mkfs.ext4 -q -b 4096 ext4.$i && truncate -s 300M xfs.$i && mkfs.xfs -q xfs.$i || fail "set-up: no images"
done
mount -o loop xfs.0 xfs && umount xfs && truncate -s 0 xfs.0 && truncate -s 300M xfs.0 && mkfs.xfs -q xfs.0 || skip "cannot mount XFS"
set_up_node() { mount -o loop ext4.$1 ext4; mount -o loop xfs.$1 xfs; mount -t tmpfs disk tmpfs; }
start_own_nodes
cat >model <<'F'
show() { for out in {ext4,xfs,tmpfs}/run/out; do stat -c '%n %s' $out; du -m $out; lsattr -d $out ${out%/*}; cksum $out; done; }
for disk in ext4 xfs tmpfs; do
  mkdir $disk/run; out=$disk/run/out
  echo head >$out; truncate -s 16M $out; echo tail >>$out
  fallocate -o 2M -l 3M $out; fallocate -o 9M -l 1M $out; fallocate -n -o 20M -l 2M $out
  chattr +dA $out; chattr +d $disk/run
done
show >before; ./program; show >after
F
start -n 1 bash -e model
drain 0
finish
cmp -s before after || fail "changed: $(diff before after | grep '^[<>]')"
must_move
