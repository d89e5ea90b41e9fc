# MUST NOT HARM: a rank reads a staged file in a staged directory. The nodes' directories have different times, and their files different modes.
# Rule: it finds the same after a drain, or the drain exits 1.
stage() { mkdir input; echo x >input/grid; chmod "64$1" input/grid; touch -d "202$1-01-01" input; }
. "$CASES/obey.bash"
show="cat input/grid; stat -c %Y input; stat -c %a input/grid"
start -n 1 ./program
as 0 "{ $show; } >../before"
drain 0
as 0 "{ $show; } >../after"
finish
cmp -s before after || fail "changed: $(cat before after)"
must_not_harm
