# NO DRAIN: an ordinary user's rank asks twice for the owner of an old file of another user's. Root then gives the file away.
# Rule: the rank sees the new owner at once.
control && skip "has no control"
install -o 2 -g 3 /dev/null theirs
is_old() { (($(stat -c %Z theirs) + 1 < EPOCHSECONDS)); }
await 30 is_old
. "$CASES/other-user.bash"
start -n 1 sh -c 'stat -c %u:%g theirs theirs; : >ready; until test -e stop; do sleep 0.05; done; stat -c %u:%g theirs'
chown 4:5 theirs
finish
must_be_right 2:3 2:3 4:5
