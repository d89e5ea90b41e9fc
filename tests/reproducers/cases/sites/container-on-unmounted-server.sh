# `ferry run apptainer exec` is given in a directory on a file server (bindfs stands in), which the spare has not mounted. A script stands in for the runtime.
# Rule: nothing is made under the spare's bare mount point.
need bindfs
[[ -c /dev/fuse ]] || skip "needs /dev/fuse"
. "$CASES/disks.bash"
make_site 2
mkdir -p bin served server/run
printf '#!/bin/sh\nshift 3\nexec "$@"\n' >bin/apptainer
chmod +x bin/apptainer
if [[ ${SERVES_ITSELF:-} == without-table ]]; then
  echo "head:/served $TOP/served fuse.sshfs defaults" >fstab
  inside $N1 mount --bind "$TOP/fstab" /etc/fstab || skip "needs an /etc/fstab"
  mount --bind server served
elif [[ -n ${SERVES_ITSELF:-} ]]; then
  mkdir -p lib/nfs
  printf '%s\t*(rw,sync)\n' "$TOP/served" >lib/nfs/etab
  mount -t overlay -o "lowerdir=$TOP/lib:/var/lib" exports /var/lib && mount --bind server served
else
  bindfs server served
fi && inside $N0 bindfs "$TOP/server" "$TOP/served" || fail "set-up: cannot mount the server"
env -C "$TOP/served/run" "${AS[@]}" env PATH="$TOP/bin:$PATH" "$FERRY" run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" \
  --host "$HOSTS" -n 1 --spares 1 apptainer exec "$TOP/image" "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
JOB=$!
rank 0 true
! grep -q 'container of its own' "$ERR" || fail "set-up: $(complaint)"
await 20 eval 'ferry status | grep -q "^$N1 .*spare"' || fail "set-up: the spare has not joined"
must_end_well
on $N1 'test ! -e ../served/run' || fail "the spare has the working directory under its bare mount point"
ok
