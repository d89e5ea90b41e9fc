# An allocation has 2 CPUs on n1, and 4 on the others. Its script writes a host file with each node's CPUs before each run, but keeps one of n0's free. Slurm takes n1 back in the first run.
# Rule (later-jobs.md: "An heir gets the ranks of the place"): the first rank of each node reads its own restart file. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
SLURM_SETTINGS=SelectTypeParameters=CR_CPU start_slurm 4
salloc --quiet --no-shell --nodelist=n1 --ntasks=2 || fail "set-up: the other job did not start"
cat >script <<END
model() {
  eval "\$(ferry slurm-env)"
  scontrol show hostnames | sed 's/n0/& slots=3/; s/n1/& slots=2/; s/n[23]/& slots=4/' >hosts
  ferry run --bind-to none --spares 1 -n 9 --hand-back --hostfile hosts $MODEL
}
model; $NEXT; model
END
submit --ntasks=14
write_restarts 0 3 5
take_back n1
next_run
read_restarts 0 3 5
