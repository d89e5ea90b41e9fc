# NO DRAIN: a site restricts its mounts, and an ordinary user starts a rank under ferry-privileged-keeper.
# Rule: the rank has the options of /proc, and no new place for programs. Where a cover would be lost, the keeper refuses.
control && skip "has no control"
. "$CASES/site.bash"
. "$CASES/../apps/other-user.bash"
must_refuse() { ! "$FERRY" check >"$OUT" 2>"$ERR" && grep -q "$1" "$OUT" || fail "ferry check does not say \"$1\": $(grep -m1 namespaces "$OUT")"; }
mount --bind /dev/null /proc/modules || mount --bind /dev/null /proc/version
must_refuse "is covered, and a new /proc would show it"
umount /proc/modules || umount /proc/version
mkdir /usr/local/sbin/covered
mount -t tmpfs --make-unbindable cover /usr/local/sbin/covered
must_refuse "/usr/local/sbin/covered is unbindable"
umount /usr/local/sbin/covered
mount -t tmpfs -o mode=711 closed /var/local
must_refuse "cannot list /var/local"
umount /var/local

mount -t proc -o hidepid=invisible,gid=8 proc /proc
mount -t tmpfs harmless /proc/sys/fs/binfmt_misc 2>/dev/null
mount --rbind "$SCRATCH" "$SCRATCH"
for place in /tmp /dev/shm; do mount --rbind $place $place && mount -o remount,bind,noexec $place; done
launch 1 -n 1 sh -c 'findmnt -no fs-options /proc | tail -1; findmnt -no vfs-options -S ferry | grep -c nosuid,nodev,noexec'
must_be_right rw,gid=8,hidepid=invisible 3
