# MUST NOT HARM: a rank sets chattr flags on a staged file.
# Rule: it finds them so after a drain, or the drain exits 1.
need chattr
stage() { echo x >grid; touch -d 2020-01-01 grid; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chattr +dA grid; lsattr grid >../before"
drain 0
as 0 "lsattr grid >../after"
finish
cmp -s before after || fail "undone: $(cat before after)"
must_not_harm
