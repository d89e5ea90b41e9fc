# Under ssh, agents run in bubblewrap as in launchers.md. A drained node reboots, and `ferry drain --here` is given there before it has returned.
# Rule (returning-nodes.md): that drain holds until the next reboot. A control run has no container.
. "$CASES/control.inc"
need bwrap
build idle.c
make_hosts 3; make_ssh_keys; mkdir -m 1777 /run/lock
boot() { # a host with a new boot id
  cat /proc/sys/kernel/random/uuid >"$SCRATCH/boot$1"
  on $1 unshare --mount sh -c "mount --bind $SCRATCH/boot$1 /proc/sys/kernel/random/boot_id; ${2:-:}; exec /usr/sbin/sshd -De -f $SCRATCH/server" 2>>"$SCRATCH/sshd.txt" &
  await 10 listens_on $1 22 || fail "set-up: sshd $1 did not start"
}
for i in 0 1 2; do boot $i; done
NODES=(--ssh "$SSH" --host 10.9.0.10,10.9.0.11,10.9.0.12 --accept local-files,local-sharing)
# The image has its own /run and /tmp. /proc is the host's, only because the boot id is a mount here.
control || NODES+=(--agent-prefix "bwrap --ro-bind / / --dev /dev --bind /proc /proc --tmpfs /run --tmpfs /tmp --bind $SCRATCH $SCRATCH")
start -n 3 ./program
"$FERRY" drain 10.9.0.11 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
reboot() { await 30 is_off || fail "set-up: the node stays on"; plug_in 1; boot 1 "$@"; }
# A killed process leaves its network namespace before the kernel has closed its sockets.
is_off() { power_off 1; [[ -z $(ip netns pids node1; on 1 ss -Hltn; on 1 ss -Hax) ]]; }
has_agent() { [[ -n $(on 1 ss -Hltn not sport = 22) ]]; }
is_refused() { grep -qs "it was drained$(control || echo ' in this boot')" "$FERRY_HOME/logs/watch.log"; }
has_tried() { is_refused || has_agent; }
reboot "$FERRY drain --here >>$DRAINS 2>&1 && touch drained"
[[ -e drained ]] || fail "set-up: $(drain_complaint)"
await 70 has_tried || fail "set-up: nobody has tried to bring the node back"
has_agent && fail "--here exited with 0, but the node has returned"
# In the next boot an agent may start. A drain by name tries that at once.
reboot
"$FERRY" drain 10.9.0.11 >>"$DRAINS" 2>&1
await 60 has_agent || fail "the node stays away after another reboot"
finish
must_be_right "rank "{0,1,2}" "{begins,ends}
