# A patch is tried on one node, which comes back. Later another machine replaces it, and the roll is given for all nodes.
# Rule (patching.md): a roll skips only the nodes that it has done. In a control run the trial was on another node.
. "$CASES/operator.bash"
build ../control/idle.c
start -n 2 ./program
roll() { order roll --no-reboot --grace 0 --exec 'echo $FERRY_NODE >>patched' "$@"; }
if control; then roll local0; else roll local2; fi || fail "set-up: $(last_words)"
order drain local2 --oversubscribe && order replace local2 fresh || fail "set-up: $(last_words)"
roll || fail "set-up: $(last_words)"
grep -qx fresh patched || fail "\"$(last_words)\", but the command has run only for" $(<patched)
finish
must_be_right "${BOTH[@]}"
