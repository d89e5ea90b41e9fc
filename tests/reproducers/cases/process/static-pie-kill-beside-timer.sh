# MUST MOVE: as static-kill-beside-timer, with a program that lies at another address after each exec.
LINKING="-fPIE -static-pie"
. "$CASES/static-kill-beside-timer.sh"
