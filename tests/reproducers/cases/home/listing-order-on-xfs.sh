# MUST NOT HARM: the nodes' disks are XFS, and a rank lists its input before and after a move. HOW=overlay uses an overlay on ext4.
# Rule: the drain is refused, or each directory lists in the order that it had.
export HOW=${HOW:-xfs}
need mkfs.xfs
mkdir disk
set_up_node() {
  local image=$SCRATCH/disk$1
  truncate -s 320M "$image"
  if [[ $HOW == overlay ]]; then
    mkdir "$image.top"; mkfs.ext4 -q "$image"; mount -o loop "$image" "$image.top"; mkdir "$image".top/{lower,upper,work}
    mount -t overlay -o "lowerdir=$image.top/lower,upperdir=$image.top/upper,workdir=$image.top/work" overlay disk
  else
    mkfs.$HOW -q "$image"; mount -o loop "$image" disk
  fi
}
start_own_nodes
build listing-order.c
start -n 2 ./program
drain 1
finish
must_not_harm "rank "{0,1}" has 0 names in another place"
