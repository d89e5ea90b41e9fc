# Root has installed a program and its library on each node's own disk, and an ordinary user runs it on node 1, whose disk then dies.
# `version_on NODE` is the library's there.
. "$HERE/cases/disks/ext4_nodes.inc"
for i in 0 1 2; do
  mkdir "installed$i"
  cc -shared -fPIC -DLIBRARY -DVERSION="$(version_on $i)" -o "installed$i/libcold.so" "$CASES/cold.c" || fail "set-up: cc"
done
mpicc.openmpi -D_GNU_SOURCE -o program "$CASES/cold.c" -Linstalled0 -lcold -Wl,-rpath,"$PWD/disk" || fail "set-up: mpicc"
. "$CASES/as_nobody.inc"
set_up_node() { mount -o loop "$SCRATCH/disk$1" disk; install program "installed$1/libcold.so" disk; sync -f disk; }
FERRY_LOG=debug start_own_nodes
start -n 2 disk/program
await 60 grep -qs 'rank 1: the versions of its software are known' "$FERRY_HOME"/logs/* || control || fail "no digests were taken"
for file in program libcold.so; do dd if="$(disk_of 1)/$file" iflag=nocache count=0 status=none; done
control || kill_disk 1
