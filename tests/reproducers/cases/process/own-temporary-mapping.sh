# MUST MOVE: an ordinary user's rank maps a file in a directory from mkdtemp, and removes both.
build
chown -R nobody $SCRATCH
printf '#!/bin/sh\nexec setpriv --reuid nobody --regid nogroup --clear-groups env HOME=%s %s "$@"\n' $SCRATCH $FERRY >$SCRATCH/ferry; chmod 755 $SCRATCH/ferry; FERRY=$SCRATCH/ferry
start -n 2 ./program /dev/shm
drain 1
finish
must_move "it read own"
