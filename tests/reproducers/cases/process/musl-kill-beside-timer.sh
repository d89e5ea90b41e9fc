# MUST MOVE: as static-kill-beside-timer, with a program whose C library is musl.
COMPILER=musl-gcc
. "$CASES/static-kill-beside-timer.sh"
