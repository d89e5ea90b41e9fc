# A roll's command fails on the spare. The admin gives `ferry drain` before switching it off, mends and reboots it, and repeats the roll, which names its nodes.
# Rule (holds.md): a drain's hold ends "with a roll that names the node and starts later"; (patching.md) the same command resumes. A control run has no `ferry drain`.
. "$CASES/../operator/operator.bash"
build ../control/idle.c
start -n 2 ./program
roll() { order roll --no-reboot --grace 0 --exec 'test -e mended' local2 local1 local0; }
roll && fail "set-up: the first roll succeeded"
control || order drain local2 || fail "set-up: $(last_words)"
kill_families "$(node_field local2 pid)"
touch mended
roll || fail "the repeated roll exited with $?: $(grep -m1 'stays drained' "$DRAINS"); $(last_words 2)"
is_closed local2 && fail "local2 is $(node_field local2 state)"
finish
must_be_right "${BOTH[@]}"
