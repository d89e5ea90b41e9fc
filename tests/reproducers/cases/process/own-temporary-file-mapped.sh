# MUST MOVE: an ordinary user's rank maps a file from mkstemp, and removes it.
build own-temporary-mapping.c
export KEEP=1
chown -R nobody $SCRATCH
printf '#!/bin/sh\nexec setpriv --reuid nobody --regid nogroup --clear-groups env HOME=%s %s "$@"\n' $SCRATCH $FERRY >$SCRATCH/ferry; chmod 755 $SCRATCH/ferry; FERRY=$SCRATCH/ferry
start -n 2 ./program /dev/shm
drain 1
finish
must_move "it read own"
