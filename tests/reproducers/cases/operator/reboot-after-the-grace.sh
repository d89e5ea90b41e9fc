# A roll without --reboot, whose command has the node rebooted from outside, later than the grace.
# Rule: the reboot meets no rank. A control run gives --reboot.
. "$CASES/operator.bash"
build ../control/idle.c
start -n 2 ./program
agent=$(node_field local2 pid)
order roll $(control && echo --reboot) --exec 'echo the reboot of $FERRY_NODE is requested' local2 local1 &
await 15 has_ranks local2
kill_families "$agent"
finish
must_be_right "${BOTH[@]}"
