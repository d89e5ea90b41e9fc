# A roll's command has the node rebooted from outside, later than any grace. The operator first gives no word on reboots, and then --reboot.
# Rule: the first roll is refused, and the reboot meets no rank. A control run leaves the first out.
. "$CASES/operator.bash"
build ../control/idle.c
start -n 2 ./program
agent=$(node_field local2 pid)
roll() { order roll "$@" --exec 'touch requested-$FERRY_NODE' local2 local1; }
if ! control; then
  roll
  (($? == 2)) && grep -q -- '--no-reboot' "$DRAINS" || fail "a roll without either option was not refused: $(last_words)"
  [[ ! -e requested-local2 ]] || fail "the refused roll has run its command"
fi
roll --reboot &
await 15 test -e requested-local2 || fail "set-up: the command has not run"
await 15 has_ranks local2
kill_families "$agent"
finish
must_be_right "${BOTH[@]}"
