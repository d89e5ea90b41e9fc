# A first node is handed back to Slurm, and returns in a second allocation. The site's epilog empties the scratch disks, so the script copies the output off them.
# Rule (files-go-home.md): the script finds each rank's output. In a control run the node stays out of service.
. "$CASES/slurm.bash"
printf '#!/bin/sh\nrm -rf %s/disk/*\n' "$PWD" >epilog
chmod +x epilog
SLURM_SETTINGS=Epilog=$PWD/epilog start_slurm 3
mkdir saved
cat >script <<END
ferry run --bind-to none --spares 1 -n 2 --hand-back --rejoin auto --wdir $PWD/disk $PWD/program $PWD/orders || exit
eval "\$(ferry slurm-env)"
srun sh -c 'cp $PWD/disk/result.* $PWD/saved/ 2>/dev/null; true'
END
salloc --quiet --nodes=3 --time=60 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1; do rank $r "echo 'day 1' >result.$r"; done
set_state n1 DRAIN
await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
if ! control; then
  set_state n1 RESUME
  await 40 node_is n1 spare || fail "set-up: n1 did not return"
fi
for r in 0 1; do rank $r "echo 'day 9' >result.$r; sync result.$r"; done
touch orders/stop
wait $JOB || fail "the script ended with $?: $(tail -1 "$ERR")"
await 20 eval '[[ -z $(squeue -h) ]]'
[[ $(cat saved/*) == $'day 9\nday 9' ]] ||
  fail "status 0, but the script has saved only [$(ls saved)], and the disks have [$(for i in 0 1 2; do ls -A "$(disk_of $i)"; done)]; ferry's last words: $(grep ^ferry "$ERR" | tail -1)"
ok
