# MUST NOT HARM: a rank makes a staged directory private.
# Rule: it finds that mode after a drain, or the drain exits 1.
stage() { mkdir -m 755 out; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chmod 700 out; stat -c %a out >../before"
drain 0
as 0 "stat -c %a out >../after"
finish
cmp -s before after || fail "undone: $(cat before after)"
must_not_harm
