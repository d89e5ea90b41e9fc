# The job and the drains are those of user 1, who has no other groups.
chmod 755 "$SCRATCH"
chown 1:1 "$SCRATCH" "$TMPDIR" .
printf '#!/bin/sh\nHOME=%s exec setpriv --reuid 1 --regid 1 --clear-groups %s "$@"\n' "$PWD" "$FERRY" >"$SCRATCH/ferry"
chmod 755 "$SCRATCH/ferry"
FERRY=$SCRATCH/ferry
