# Whatever setpriv starts can make no user namespace. Only this case's mounts show ferry-privileged-keeper.
KEEPER=/usr/local/sbin/ferry-privileged-keeper
mount -t tmpfs -o mode=755 sbin /usr/local/sbin
cc -o /usr/local/sbin/setpriv "$HERE/cases/privileged/without-user-namespaces.c" -lseccomp || fail "set-up: the case's program does not build"
PATH=/usr/local/sbin:$PATH
hash -r
! setpriv --reuid 1 unshare --user true 2>/dev/null || fail "set-up: a user namespace can be made"
install "${FERRY%/*}/../lib/ferry/${KEEPER##*/}" $KEEPER
setcap cap_sys_admin,cap_sys_time=p $KEEPER || skip "needs file capabilities"
