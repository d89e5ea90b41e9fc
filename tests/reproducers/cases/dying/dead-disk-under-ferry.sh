# MUST MOVE: ferry itself is installed on each node's own disk. The pages of it that nothing has mapped leave the cache, and one disk dies.
# Rule: the code that only a drain needs is still there, in the agent and in the rank.
. "$HERE/cases/disks/ext4_nodes.inc"
build saver.c
top=$(dirname "$(readlink -f "$FERRY")")/..
mkdir -p disk/{bin,lib}
cp -a "$top/lib/ferry" disk/lib && strip -o disk/bin/ferry "$top/bin/ferry" && strip disk/lib/ferry/{*.so,ferry-keeper} || fail "set-up: no copy of ferry"
for i in 0 1 2; do mkfs.ext4 -qF -b 4096 -d disk "$SCRATCH/disk$i" 64M >/dev/null || fail "set-up: mkfs.ext4"; done
FERRY=$PWD/disk/bin/ferry
. "$CASES/as_nobody.inc"
chown -R 0:0 disk
set_up_node() { mount -o loop,data=journal "$SCRATCH/disk$1" disk; } # which has no large folios
FERRY_LOG=debug start_own_nodes
start -n 2 ./program
await 60 grep -qs 'rank 1: the versions of its software are known' "$FERRY_HOME"/logs/* || control || fail "no digests were taken"
find "$(disk_of 1)/" -type f -exec dd if={} iflag=nocache count=0 status=none ';'
for file in bin/ferry lib/ferry/libferry.so; do
  read -r cached _ < <(fincore -bn "$(disk_of 1)/$file")
  code=$(size "disk/$file" | awk 'END { print $1 }')
  control || ((cached >= code * 98 / 100)) || fail "only $cached of $code bytes of $file are in memory"
done
control || kill_disk 1
drain 1 --timeout 60
((DRAIN_STATUS == 0)) || fail "the drain exited with $DRAIN_STATUS: $(drain_complaint)"
finish
must_move "0 signals" "0 signals"
