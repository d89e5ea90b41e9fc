# A first node is handed back to Slurm, returns in a second allocation, and takes its rank back. slurmctld is being restarted when the job ends.
# Rule (returning-nodes.md: such a node "gets no files back, since the script cannot reach it"): the output is on the script's own nodes, or the status is not 0. In a control run slurmctld stays up.
. "$CASES/slurm.bash"
start_slurm 3
cat >script <<END
ferry run --bind-to none --spares 1 -n 2 --hand-back --rejoin auto --wdir $PWD/disk $PWD/program $PWD/orders
echo \$? >status
END
salloc --quiet --nodes=3 --time=60 sh script >"$OUT" 2>"$ERR" &
for r in 0 1; do rank $r "echo 'day 1' >result.$r"; done
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
set_state n1 RESUME
await 40 node_is n1 spare || fail "set-up: n1 did not return"
"$FERRY" move 1 --to n1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
for r in 0 1; do rank $r "echo 'day 9' >result.$r; sync result.$r"; done
controller=$(<"$SCRATCH/slurm/slurmctld.pid")
control || { kill "$controller" && await 20 is_over "$controller"; } || fail "set-up: slurmctld has not ended"
touch orders/stop
if ! await 45 test -s status; then
  on 3 unshare --uts sh -c 'hostname controller; exec slurmctld -D' >>"$SCRATCH/slurm/controller.txt" 2>&1 &
  await 40 test -s status || fail "the job has not ended"
fi
[[ $(<status) != 0 ]] || grep -qs 'day 9' "$(disk_of 0)/result.1" "$(disk_of 2)/result.1" ||
  fail "status 0, but result.1 is only on n1, which the script cannot reach; ferry's last words: $(grep ^ferry "$ERR" | tail -1)"
ok
