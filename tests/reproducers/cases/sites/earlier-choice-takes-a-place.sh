# A script prepares the three working nodes by name, and writes its host file anew before each run of a model with one spare. Slurm takes that spare back in the first run.
# Rule (later-jobs.md: "A list of all the nodes that are left stands for the whole allocation"): each rank reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
cat >script <<END
ferry run --bind-to none --host n0,n1,n2 true
model() {
  eval "\$(ferry slurm-env)"
  scontrol show hostnames >hosts
  ferry run --bind-to none --spares 1 -n 3 --hand-back --hostfile hosts $MODEL
}
model; $NEXT; model
END
submit --nodes=4
write_restarts 0 1 2
take_back n3
next_run
read_restarts 0 1 2
