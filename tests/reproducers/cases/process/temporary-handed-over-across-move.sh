# MUST NOT HARM: in each step rank 0 hands rank 1 a file from mktemp. Both are drained while the first is on its way. Between two steps rank 1 is then moved alone.
# EARLY=1 drains before the file is made.
. "$CASES/obey.bash"
start -n 2 ./program
drain_both() { drain 0 --to 127.0.0.11 || control || fail "set-up: $(drain_complaint)"; }
((!${EARLY:-0})) || drain_both
as 0 'mktemp $PWD/t.XXXXXX >../name'
((${EARLY:-0})) || drain_both
as 1 'cat $(cat ../name) && echo read'
as 0 'rm $(cat ../name)'
move 1 2
as 0 'mktemp $PWD/t.XXXXXX >../name'
as 1 'cat $(cat ../name) && echo read'
finish
must_not_harm read read
