# MUST MOVE: a static helper has written a file to its node's disk, which the rank does not use itself.
# Rule: after the drain that file survives a loss of power.
build quiet.c
. "$CASES/static_helper.bash"
. "$CASES/ext4_disks.bash"
start --accept listing-order -n 2 bash -ec './helper disk/closed; exec ./program'
drain 1
found=$(after_power_loss 1)
finish
control || [[ $found == history ]] || fail "\"$(tail -1 "$DRAINS")\", but a loss of power would destroy the helper's file"
must_move
