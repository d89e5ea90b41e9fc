# NO DRAIN: as stdout-used-before-init, but the program flushes its banner.
BANNER=2
. "$CASES/stdout-used-before-init.sh"
