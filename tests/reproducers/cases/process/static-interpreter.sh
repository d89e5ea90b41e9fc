# MUST MOVE: a script whose interpreter is static (as #!/bin/busybox sh) writes a file. That must survive a loss of power after the drain.
build quiet.c
. "$CASES/static_helper.bash"
. "$CASES/ext4_disks.bash"
printf '#!%s/helper disk/closed\n' $PWD >script; chmod +x script
start --accept listing-order -n 2 bash -ec "./script; exec ./program"
drain 1
found=$(after_power_loss 1)
finish
control || [[ $found == history ]] || fail "\"$(tail -1 "$DRAINS")\", but a loss of power would destroy the helper's file"
must_move
