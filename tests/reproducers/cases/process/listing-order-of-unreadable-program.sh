# MUST NOT HARM: a static program that may be executed but not read lists a directory on ext4, before and after a drain.
# Rule: it finds the same order, or the drain is refused by name.
build quiet.c
. "$CASES/static_lister.bash"
chmod 111 list
. "$CASES/ext4_disks.bash"
start -n 1 sh -c 'list() { setpriv --inh-caps -all --bounding-set -all sh -c "test ! -r list && ./list"; }
  mkdir disk/members; seq -f disk/members/%g 50 | xargs touch; list >before; ./program; list >after'
drain 0
finish
[[ -s before ]] || fail "set-up: nothing was listed"
cmp -s before after || fail "the order has changed"
((DRAIN_STATUS == 0)) || grep -q "has run ./list, .*--accept listing-order" "$DRAINS" || fail "$(drain_complaint)"
must_not_harm
