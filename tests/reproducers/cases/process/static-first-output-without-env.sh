# MUST NOT HARM: as static-first-output, on nodes that cannot run /usr/bin/env.
# Rule: the drain names the result of which the node has the only copy. A control run drains nodes that can.
cp /usr/bin/env "$SCRATCH/env"
PATH=$SCRATCH:/usr/sbin:/usr/bin:$PATH
control || mount --bind /dev/null /usr/bin/env || fail "set-up: cannot hide env"
CONTROL=0
. "$CASES/static-first-output.sh"
