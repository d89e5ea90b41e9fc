# Random histories of a model, and of a script that saves, links, moves, packs and removes its early copies.
# Rule (early-copies.md): the job ends with 0, and the first node has the tree that a plain directory has.
# SEED, ROUNDS, COUNT and SCRIPT_STEPS choose them, and AS_DIRECTORIES=1 makes each name a directory. MOVES=1 moves the rank on after each round.
# REBOOT=1 cuts the first node's power once. KILL=1 ends the job by a kill, a loss of power and `ferry recover`. CUT=SECONDS cuts the power that far into the return.
# SECONDS: 300
. "$CASES/files.bash"
make_site 3
install -d -o $OWNER "$SCRATCH/plain"
next() { /usr/bin/python3 "$OWN/histories.py" "${SEED:-1}" "/proc/$(<"$SCRATCH/node-$N0")/root$DISK/run" "$SCRATCH/plain" "$1"; }
marks=0
# A mark follows the files that were written before it. The second shows that their round has ended.
await_copies() {
  for _ in 1 2; do
    rank 0 "echo $((++marks)) >mark"
    comes_true 60 "grep -qx $marks mark" || fail "no early copy comes"
  done
}
cut_power() { lose_power $N0; connect $N0; }
on $N0 "mkdir run; cd run; $(next directories)"
(cd "$SCRATCH/plain" && "${AS[@]}" sh -c "$(next directories)")
start_job -n 1 --spares 2 --rejoin manual
rank 0 "$(next model)"
rank 0 "$(next model)"
next drain
drain_first_node --to $N1
places=($N2 $N1)
for ((round = 0; round < ${ROUNDS:-2}; round++)); do
  rank 0 "$(next model)"
  if [[ -n ${REBOOT:-} ]] && ((round == 1)); then
    sleep "1.$((RANDOM % 10))"
    next power
    cut_power
    await 20 ferry undrain $N0 >>"$DRAINS" 2>&1 || fail "the first node does not return: $(tail -1 "$DRAINS")"
  fi
  await_copies
  at_home "$(next script)
    sync -f ." || fail "set-up: a step of the script fails"
  [[ -z ${REBOOT:-}${KILL:-} ]] || await_copies # so the node has noted the script's work
  [[ -z ${MOVES:-} ]] || { next move; ferry move 0 --to ${places[round % 2]} >>"$DRAINS" 2>&1 || fail "the move failed: $(drain_complaint)"; }
done
if [[ -n ${KILL:-} ]]; then
  rank 0 "$(next model)
    sync -f ."
  sleep "$((RANDOM % 2)).$((RANDOM % 10))"
  kill_job
  cut_power
  recover; JOB_STATUS=$?
elif [[ -n ${CUT:-} ]]; then
  rank 0 "$(next model)
    sync -f .; touch $ORDERS/stop"
  timeout 5 bash -c "until compgen -G '/proc/$(<"$SCRATCH/node-$N0")/root$DISK/.ferry-store-return-*' >/dev/null; do :; done"
  sleep "$CUT"
  cut_power
  end_job
  recover; JOB_STATUS=$?
else
  rank 0 "$(next model)
    touch $ORDERS/stop"
  end_job
fi
next check >"$SCRATCH/differences.log"
[[ -z ${REPORT:-} ]] || { cat "$SCRATCH/differences.log" "$ERR" "$SCRATCH/recover.log"; next logs; } >"$REPORT" 2>/dev/null
((JOB_STATUS == 0)) && grep -q '^0 of' "$SCRATCH/differences.log" || fail "status $JOB_STATUS, and $(tail -3 "$SCRATCH/differences.log" | xargs -0)"
ok
