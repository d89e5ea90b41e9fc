# Real Slurm, whose nodes each have a disk of their own at ./disk, and ranks that obey `rank`.
. "$CASES/../control/control.inc"
build ../returns/obey.c
mkdir disk orders
on() {
  local own_disk=()
  [[ $* != *'exec slurmd'* ]] ||
    own_disk=(unshare --mount sh -c "mount -t tmpfs -o mode=755 disk disk; echo \$\$ >'$SCRATCH/slurmd-$1'; exec \"\$@\"" -)
  nsenter --net=/run/netns/node"$1" "${own_disk[@]}" "${@:2}"
}
disk_of() { echo "/proc/$(<"$SCRATCH/slurmd-$1")/root$PWD/disk"; }
rank() {
  echo "$2" >orders/draft && mv orders/draft "orders/order.$1"
  await 40 test ! -e "orders/order.$1" && [[ $(<"orders/order.$1.status") == 0 ]] || fail "set-up: rank $1 could not do: $2: $(complaint)"
}
