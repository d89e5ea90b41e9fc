# MUST NOT HARM: as read-mapping-relinked-beside-removal, for an ordinary user.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
: "${NEW_NAME:=disk/renamed}"
build nameless-file-of-outsider.c
mkdir disk
echo old >disk/table
chown -R nobody "$SCRATCH"
as_user() { setpriv --reuid nobody --regid nogroup --clear-groups env HOME="$SCRATCH" "$@"; }
as_user test -x "$FERRY" || skip "the user nobody cannot run ferry"
REAL_FERRY=$FERRY FERRY=users_ferry
users_ferry() { as_user "$REAL_FERRY" "$@"; }
start -n 2 sh -c 'cat disk/table >disk/copy.$$; rm disk/copy.$$; exec ./program'
ln disk/table "$NEW_NAME"
rm disk/table
drain 1
echo new 1<>"$NEW_NAME"
finish
must_not_harm "it read new"
