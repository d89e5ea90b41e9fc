# A boot script gives `ferry undrain --here` while a roll's command runs for that node.
# Rule (patching.md): "A node takes no rank while its command runs". A control run has no such script.
. "$CASES/operator.bash"
build ../control/idle.c
start -n 2 ./program
order roll --no-reboot --exec 'touch begun; until [ -e stop ]; do sleep 0.1; done' local1 &
await 30 test -e begun || fail "set-up: $(last_words)"
control || order undrain --here
is_closed local1 || fail "local1 is $(node_field local1 state) while its command runs"
finish
must_be_right "${BOTH[@]}"
