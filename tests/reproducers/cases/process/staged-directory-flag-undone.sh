# MUST NOT HARM: a rank sets a flag of a staged directory.
# Rule: it finds that flag after a drain, or the drain exits 1.
stage() { mkdir -m 755 out; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "chattr +d out; lsattr -d out >../before"
drain 0
as 0 "lsattr -d out >../after"
finish
[[ -s before ]] || skip "tmpfs has no flags on this kernel"
cmp -s before after || fail "undone: $(cat before after)"
must_not_harm
