# MUST NOT HARM: a rank gives a staged directory another group.
# Rule: it finds that group after a drain, or the drain exits 1.
stage() { mkdir -m 755 out; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chgrp 5 out; stat -c %g out >../before"
drain 0
as 0 "stat -c %g out >../after"
finish
cmp -s before after || fail "undone: $(cat before after)"
must_not_harm
