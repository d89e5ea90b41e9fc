# As replaced-machine-keeps-key, but the machine has lost power before it is replaced.
IS_DEAD=1
. "$CASES/replaced-machine-keeps-key.sh"
