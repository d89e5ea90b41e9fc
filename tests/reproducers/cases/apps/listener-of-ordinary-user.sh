# MUST MOVE: as listener-survives-moves, but as the user nobody.
AS=(setpriv --reuid 65534 --regid 65534 --clear-groups env "HOME=$PWD")
"${AS[@]}" test -x "$FERRY" || skip "the user nobody cannot run ferry"
printf '#!/bin/bash\nexec %s "$@"\n' "${AS[*]@Q} ${FERRY@Q}" >ferry
FERRY=$PWD/ferry
chmod +x ferry
chown -R 65534:65534 "$SCRATCH"
mkdir() { install -d -o 65534 "$@"; } # for the hold points
. "$CASES/listener-survives-moves.sh"
