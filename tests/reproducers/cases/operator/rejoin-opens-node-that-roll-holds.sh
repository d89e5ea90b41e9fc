# A roll's command reboots its node twice. After the first reboot `ferry rejoin` finds the node's agent running already.
# Rule (patching.md): "A node takes no rank while its command runs, however often it reboots". A control run gives the command once.
. "$CASES/operator.bash"
build ../control/idle.c
start -n 2 ./program
order roll --reboot --exec 'touch begun; until [ -e stop ]; do sleep 0.1; done' local1 &
await 30 test -e begun || fail "set-up: $(last_words)"
kill_families "$(node_field local1 pid)"
order rejoin local1 || fail "set-up: $(last_words)"
control || order rejoin local1
is_closed local1 || fail "\"$(last_words)\" while its command runs"
finish
must_be_right "${BOTH[@]}"
