# Two agents on one machine share every disk, but one began before a mount came. A group is parted between them, and then one gets an unrelated mount.
# Rule (draining.md: a group leaves its disks only whole): the move of one rank to a node with its own disk is refused, or it still sees its neighbour's files. In a control run both agents begin with the first mount.
build ../returns/obey.c
mkdir disk orders software unrelated
mount -t tmpfs software software
mkdir first
set_up_node() {
  echo $$ >"$SCRATCH/agent-$1"
  [[ $1 == 0 && ${CONTROL:-0} == 0 ]] || mount --bind software first
  [[ $1 != 2 ]] || mount -t tmpfs disk disk
}
mount_on_first_node() { nsenter --target "$(<"$SCRATCH/agent-0")" --mount mount --bind "$PWD/software" "$PWD/$1"; sleep 3; }
rank() {
  echo "$2" >orders/draft && mv orders/draft "orders/order.$1"
  await 40 test ! -e "orders/order.$1" || fail "set-up: rank $1 does not answer: $(complaint)"
}
start_own_nodes
"$FERRY" run --bind-to none "${NODES[@]}" -n 2 -N 2 --wdir "$PWD/disk" "$PWD/program" "$PWD/orders" >"$OUT" 2>"$ERR" &
JOB=$!
rank 1 'echo day 0 >restart'
control || mount_on_first_node first
"$FERRY" move 0 --to 127.0.0.11 >>"$DRAINS" 2>&1 || fail "set-up: the group was not parted: $(drain_complaint)"
mount_on_first_node unrelated
"$FERRY" move 0 --to 127.0.0.12 >>"$DRAINS" 2>&1
rank 1 'echo day 9 >restart'
rank 0 'cat restart'
touch orders/stop
finish
must_be_right "day 9"
