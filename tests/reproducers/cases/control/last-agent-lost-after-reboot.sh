# As launcher-after-reboot, but the node with the ranks and the last agent loses power.
# Rule: the launcher exits with 125.
POWER_OFF=1 PATIENCE=35
. "$CASES/launcher-after-reboot.sh"
