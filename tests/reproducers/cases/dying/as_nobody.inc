# From here on, ferry runs as the user nobody.
AS=(setpriv --reuid 65534 --regid 65534 --clear-groups env "HOME=$PWD")
printf '#!/bin/bash\nexec %s "$@"\n' "${AS[*]@Q} ${FERRY@Q}" >ferry
chmod +x ferry
(umask 077; : >"$SCRATCH/key")
chown -R 65534:65534 "$SCRATCH"
"${AS[@]}" test -x "$FERRY" || skip "the user nobody cannot run ferry"
FERRY=$PWD/ferry
