# MUST MOVE: an ordinary user's rank asks ferry-privileged-keeper for mounts, before and after a move.
# Rule: it has either set-ID programs or mounts of its choice, and never a capability. Its mounts are nosuid and stay out of the host's.
# It cannot open a mount that the host has made read-only, or name a path that is out of its reach.
control && skip "has no control"
. "$CASES/site.bash"
S=/usr/local/sbin
install -g 8 -m 2755 /usr/bin/id $S/helper
mkdir -p $S/{open,closed,place,private/inner}
chmod 700 $S/private
mount --bind -o ro $S/open $S/closed
mount --make-shared $S
cp "$CASES/ask.py" .
. "$CASES/../apps/other-user.bash"
start -n 1 bash -c "
  ask() { /usr/bin/python3 ask.py \"\$@\"; }
  rights() { echo \$1 \$($S/helper -g) \$(awk '/^CapPrm/ { print \$2 + 0 }' /proc/1/status /proc/\$\$/status); }
  rights before; ask copy:$S/open make_read_only:$S
  : >ready; until test -e stop; do sleep 0.05; done
  rights after; ask copy:$S/private/inner copy:/proc/1/root/etc copy:open attach:$S/place copy_writable:$S/closed
  ask make_read_only:$S/closed copy_writable:$S/closed copy_read_only:$S/open copy:$S/closed attach:$S/place copy_writable:$S/place
  findmnt -no options $S/place | cut -d, -f1,2"
drain 0
grep -q 'set-group-ID programs that it starts now gain no rights' "$DRAINS" || fail "the drain does not warn of the lost rights"
finish
! mountpoint -q $S/place || fail "the rank's mount has reached the host"
must_move "before 8 0 0" "EPERM EPERM" "after 1 0 0" "EACCES ELOOP EINVAL EBADF EROFS" "done EROFS done done done EROFS" ro,nosuid
