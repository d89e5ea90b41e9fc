# A Slurm that polls memory, and ranks of 300 MiB.
. "$CASES/control.inc"
build large.c

# start_polling_slurm SETTINGS
start_polling_slurm() {
  SLURM_SETTINGS="$1
NodeName=DEFAULT RealMemory=4000
JobAcctGatherParams=OverMemoryKill
JobAcctGatherFrequency=task=1
SlurmdLogFile=$SCRATCH/slurm/log-%n.txt" start_slurm 3
}

# A drain that succeeds has brought 600 MiB under a limit of 500.
drain_onto_full_node() {
  ferry drain "$@" >>"$DRAINS" 2>&1 || { grep -qi memory "$DRAINS" && return; }
  await 40 grep -q 'exceeded.*limit' "$SCRATCH"/slurm/*.txt || fail "no refusal for memory: $(tail -1 "$DRAINS")"
  fail "the drain has exceeded Slurm's limit: $(grep -hm1 'exceeded.*limit' "$SCRATCH"/slurm/*.txt)"
}
