# MUST NOT HARM: a dynamic program built by Go lists a directory on ext4 that nobody changes, before and after a drain.
# Rule: it finds the same order, or the drain is refused by name.
build quiet.c
. "$CASES/like_go.bash"
like_go list
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; ./list >before; ./program; ./list >after'
drain 0
finish
[[ -s before ]] || fail "set-up: nothing was listed"
cmp -s before after || fail "the order has changed"
((DRAIN_STATUS == 0)) || grep -q "has run ./list, .*--accept listing-order" "$DRAINS" || fail "$(drain_complaint)"
must_not_harm
