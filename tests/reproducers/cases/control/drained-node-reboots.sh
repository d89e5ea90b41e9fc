# Under Slurm with --no-kill, a drained node loses power and is back before Slurm has noticed (SlurmdTimeout is 300 s).
# Rule: the job outlasts that. In a control run the node stays off. RETURN=0|1|2 is Slurm's ReturnToService.
. "$CASES/control.inc"
build idle.c
start_slurm 3
echo "ReturnToService=${RETURN:-2}" >>"$SLURM_CONF"
scontrol reconfigure; sleep 2
printf '#!/bin/sh\nferry run --assume-no-kill --bind-to none --spares 1 -n 2 ./program\n' >script; sbatch --quiet --wait --no-kill --nodes=3 --no-requeue --output="$OUT" --error="$ERR" script &
JOB=$!
await 30 test -e ready || fail "set-up: the job did not get ready: $(complaint)"
ferry drain n1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
[[ -z ${CLEAN:-} ]] || { kill -TERM $(ip netns pids node1); sleep 5; } # as `reboot` does
power_off 1
ip link delete cable1; ip netns delete node1 # the old kernel's sockets are gone
sleep ${OFF:-25}
if ! control; then
  ip netns add node1
  ip link add cable1 up master switch type veth peer name eth0 netns node1
  ip -n node1 address add 10.9.0.11/24 dev eth0; ip -n node1 link set eth0 up; ip -n node1 link set lo up
  ip neighbour flush all; for i in 0 2 3; do ip -n node$i neighbour flush all; done
  # A time namespace gives it an uptime of 2 s.
  on 1 unshare --uts --time --fork --boottime $((2 - $(cut -d. -f1 /proc/uptime))) sh -c 'hostname n1; exec slurmd -D -N n1' >"$SCRATCH/n1.log" 2>&1 &
fi
await 30 grep -q "task 0: Killed" "$ERR" && fail "\"$(tail -1 "$DRAINS")\", but then: $(grep -m1 Aborting "$ERR")"
finish
must_be_right "${BOTH[@]}"
