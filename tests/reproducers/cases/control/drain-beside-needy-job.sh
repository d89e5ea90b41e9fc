# Jobs a and b share three nodes. Rule: the drain of a does not say "may lose power" of a node that b needs.
# It has the only copy of a file of b's exited rank. HOW=paused: it has a rank of b, whose agent is stopped.
. "$CASES/control.inc"
mpicc.openmpi -o program -xc - <<<'#include <mpi.h>
int main() { MPI_Init(0, 0); return MPI_Finalize(); }'
make_key; make_hosts 3; mkdir disk
for i in 0 1 2; do
  on $i unshare --mount sh -c 'mount -t tmpfs d disk; for port in 7601 7602; do "$0" agent --listen 0.0.0.0:$port --key "$1" & done; wait' "$FERRY" "$SCRATCH/key" &
  await 10 listens_on $i 7601 && await 10 listens_on $i 7602 || fail "set-up: an agent did not start"
done
run_job() { "$FERRY" run --job $1 --bind-to none --launcher none --key "$SCRATCH/key" --host 10.9.0.10:$2,10.9.0.11:$2,10.9.0.12:$2 --node-timeout 100 --spares 1 -n 2 sh -c "./program; $3; : >ready.$1; until [ -e stop ]; do sleep 0.1; done" >>"$OUT" 2>>"$ERR" & }
status_of() { "$FERRY" status --job $1 --json | python3 -c "import json, sys; print(json.load(sys.stdin)$2)"; }
run_job a 7601 :
case ${HOW:=files} in
  files) run_job b 7602 '[ $FERRY_RANK = 0 ] || { echo result >disk/result; exit; }' ;;
  paused) run_job b 7602 '[ $FERRY_RANK = 0 ] || : >ready.b1' ;;
esac
await 30 test -e ready.a -a -e ready.b || fail "set-up: $(complaint)"
if [[ $HOW == files ]]; then
  has_exited() { [[ $(status_of b "['ranks'][1]['state']") == exited ]]; }
  await 30 has_exited || fail "set-up: the rank has not exited"
  control || { "$FERRY" drain --job b 10.9.0.11 >>"$DRAINS" 2>&1; grep -q 'only copy' "$DRAINS"; } || fail "set-up: $(tail -1 "$DRAINS")"
  is_handed_over() { [[ $(status_of b "['ranks'][1]['node']") != 10.9.0.11 ]]; }
  control || await 30 is_handed_over || fail "set-up: the exited rank has stayed"
  [[ -z ${UNDRAIN:-} ]] || control || "$FERRY" undrain --job b 10.9.0.11 >>"$DRAINS" 2>&1 || fail "set-up: $(tail -1 "$DRAINS")"
else
  await 30 test -e ready.b1 || fail "set-up: $(complaint)"
  control || kill -STOP "$(status_of b "['nodes'][1]['pid']")"
fi
"$FERRY" drain --job a 10.9.0.11 >>"$DRAINS" 2>&1 && fail "exit 0: $(tail -1 "$DRAINS")"
grep -q 'must stay on: job b' "$DRAINS" || fail "the drain says: $(tail -1 "$DRAINS")"
ok
