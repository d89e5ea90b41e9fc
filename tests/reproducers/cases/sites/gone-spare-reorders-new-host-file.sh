# A script writes its host file anew before each run of a model, with the allocation's first node last, as the spare. Slurm takes that spare back in the first run.
# Rule (later-jobs.md: "the ranks keep their number and their places"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
cat >script <<END
model() {
  eval "\$(ferry slurm-env)"
  scontrol show hostnames | tac >hosts
  ferry run --bind-to none --spares 1 -n 3 --hand-back --hostfile hosts $MODEL
}
model; $NEXT; model
END
submit --nodes=4
write_restarts 0 1 2
take_back n0
next_run
read_restarts 0 1 2
