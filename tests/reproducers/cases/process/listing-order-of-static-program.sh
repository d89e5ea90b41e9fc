# MUST NOT HARM: a static program lists a directory on ext4 that nobody changes, before and after a drain.
# Rule: it finds the same order, or the drain exits 1.
build quiet.c
. "$CASES/static_lister.bash"
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; ./list >before; ./program; ./list >after'
drain 0
finish
[[ -s before ]] || fail "set-up: nothing was listed"
cmp -s before after || fail "the order has changed"
must_not_harm
