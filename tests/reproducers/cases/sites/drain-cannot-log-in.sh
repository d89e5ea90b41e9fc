# A drained node has rebooted, and is drained again before its next reboot, from a shell whose ssh cannot log in to it.
# Rule (returning-nodes.md): if that exits with 0, the node takes no rank. In a control run the login works.
CASES=$HERE/cases/operator
. "$CASES/operator.bash"
build ../control/idle.c
make_ssh_hosts 3
printf '#!/bin/sh\nexec %s ${NO_KEY:+-oPubkeyAuthentication=no} "$@"\n' "$SSH" >ssh
chmod +x ssh
NODES=(--ssh "$PWD/ssh" --host 10.9.0.10,10.9.0.11,10.9.0.12 --spares 1 "${SHARED_DISK[@]}")
start -n 2 ./program
sleep 7 # the watch learns each node's boot
order drain 10.9.0.12 || fail "set-up: $(last_words)"
reboot 2
NO_KEY=$(control || echo 1) order drain 10.9.0.12
code=$? said=$(last_words)
if ((code == 0)) && await 70 eval 'sleep 1; "$FERRY" history | grep -q rejoined'; then
  is_closed 10.9.0.12 || { order drain 10.9.0.11; fail "\"$said\", exit 0, but the node has returned by itself, with ranks [$(ranks_on 10.9.0.12)]"; }
fi
finish
must_be_right "${BOTH[@]}"
