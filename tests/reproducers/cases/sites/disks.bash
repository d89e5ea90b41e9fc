# The nodes of ../returns/site.bash, with other kinds of disk. Set KIND before make_site:
#   ext4, xfs, btrfs, tmpfs
#   overlay-on-ext4    as the root of a container
#   overlay-on-tmpfs   as the root of a node without a disk. What is in ./image is its lower layer
OWN_CASES=$CASES CASES=$HERE/cases/returns
. "$CASES/site.bash"
KIND=ext4
mkdir image

make_disk() {
  case $KIND in
    *ext4) truncate -s "${DISK_SIZE:-64M}" "$1" && mkfs.ext4 -qF -m0 -I256 "$1" ;;
    xfs | btrfs) need mkfs.$KIND; truncate -s 320M "$1" && mkfs.$KIND -q "$1" ;;
  esac
}
mount_disk() {
  local point=$DISK
  [[ $KIND != overlay-* ]] || { point=$SCRATCH/layer-$1; mkdir -p "$point"; }
  case $KIND in
    *tmpfs) inside "$1" mount -t tmpfs -o mode=755 disk "$point" ;;
    *) inside "$1" mount -o loop "$SCRATCH/disk-$1" "$point" ;;
  esac || return
  [[ $KIND != overlay-* ]] || inside "$1" sh -ec "mkdir '$point/upper' '$point/work'
    mount -t overlay -o 'lowerdir=$TOP/image,upperdir=$point/upper,workdir=$point/work' disk '$DISK'; umount -l '$point'" || return
  inside "$1" sh -ec "chown $OWNER:$OWNER '$DISK'; mkdir -p '$DISK/lost+found'"
}
last_said() { grep '^ferry:' "$ERR" | grep -v -e 'would carry' -e warning | tail -"${1:-1}"; }
must_end_well() { end_job; ((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(last_said)"; }
