# Nodes that ferry takes for separate machines: each has a root file system and a boot id of its own. It has its own /var and /scratch, and shares the rest.
# Call `make_machines` in place of `make_site`, and give ferry "${SHARED[@]}".
. "$CASES/site.bash"
SHARED=()
for top in /*/; do [[ -L ${top%/} || $top == /var/ || $top == /scratch/ ]] || SHARED+=(--same-everywhere "${top%/}"); done
# Those directories are read-only for the ranks, except for /run.
mount -t tmpfs -o mode=1777 run /run && ORDERS=/run/orders || skip "cannot mount /run"
mkdir "$SCRATCH/new-root"
become_machine() {
  local new=$SCRATCH/new-root top
  mount -t tmpfs -o mode=755 system "$new"
  mount --make-unbindable "$new"
  for top in /*; do
    if [[ -L $top ]]; then
      cp -P "$top" "$new"
    elif [[ -d $top && $top != /var && $top != /scratch ]]; then
      mkdir "$new$top"
      mount --rbind "$top" "$new$top"
    fi
  done
  mount --make-private "$new"
  mkdir -p "$new"/{var/{tmp,local,proc},scratch,old}
  chmod 1777 "$new"/{var/tmp,scratch}
  mount -t proc proc "$new/var/proc" # an ordinary user may mount /proc only if one is seen whole
  cat /proc/sys/kernel/random/uuid >"$new/boot-id"
  mount --bind "$new/boot-id" "$new/proc/sys/kernel/random/boot_id"
  pivot_root "$new" "$new/old"
  umount -l /old
}
make_machines() {
  local node
  make_site "$1"
  chown $OWNER "$ORDERS"
  for node in ${HOSTS//,/ }; do
    inside $node env "SCRATCH=$SCRATCH" bash -ec "$(declare -f become_machine); become_machine" || skip "needs pivot_root"
  done
}
