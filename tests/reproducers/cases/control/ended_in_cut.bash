# A job under ssh, of which only rank 2 still works. The nodes in $@ are cut off together while it ends with 0, and then return.
# A control run has no cut.
. "$CASES/control.inc"
make_hosts 4
make_ssh_keys
for i in 0 1 2 3; do start_sshd_on $i; done
NODES=(--ssh "$SSH" --host "10.9.0.1[0-3]" --spares 1)
start -n 3 sh -c 'echo done; [ $FERRY_RANK = 2 ] || exit 0; touch ready; until [ -e stop ]; do sleep 0.1; done'
sleep 3
ip link add far up type bridge
for i; do control || ip link set "cable$i" master far; done
finish
check_job done done done
for i; do plug_in "$i"; done
has_no_agent() { ! pgrep -x ferry >/dev/null; }
await 70 has_no_agent
