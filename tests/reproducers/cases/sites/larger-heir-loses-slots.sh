# n1 has two CPUs, and the other nodes four. Slurm takes n1 back in a model's run. The script updates Slurm's variables, and starts $SLURM_NTASKS tasks.
# Rule: they start, as under srun. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
eval "$(declare -f start_slurm | sed 's,^NodeName=.*,NodeName=n0 CPUs=4\nNodeName=n1 CPUs=2\nNodeName=n[2-3] CPUs=4,')"
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --map-by node --hand-back $MODEL; $NEXT
eval "\$(ferry slurm-env)"
ferry srun -n \$SLURM_NTASKS true
echo all have run
END
submit --nodes=4 --ntasks=14
write_restarts 0 1 2
take_back n1
next_run
finish
must_be_right "all have run"
