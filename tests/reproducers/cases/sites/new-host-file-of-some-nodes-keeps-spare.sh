# A script writes a host file of all nodes but the first before each run of a model with one spare. Slurm takes n2 back in the first run.
# Rule (later-jobs.md: "the ranks keep their number and their places"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
cat >script <<END
model() {
  eval "\$(ferry slurm-env)"
  scontrol show hostnames | tail -n +2 >hosts
  ferry run --bind-to none --spares 1 -n 2 --hand-back --hostfile hosts $MODEL
}
model; $NEXT; model
END
submit --nodes=4
write_restarts 0 1
take_back n2
next_run
read_restarts 0 1
