# NO DRAIN: an ordinary user's dynamic program asks fts_read for the group of its file, and group_member whether it is in that group.
# Rule: it gets the answers that it gets without ferry.
AS_USER=1
. "$CASES/steps.bash"
cc -D_GNU_SOURCE -o walk "$CASES/$NAME.c" || fail "the case's program does not build"
script 'touch file; chgrp 100 file'
if control; then script ../walk; else rank ../walk; fi
check_home
ok
