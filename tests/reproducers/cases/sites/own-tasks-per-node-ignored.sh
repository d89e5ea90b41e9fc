# Slurm takes a model's spare back. The script updates Slurm's variables, and then asks for one rank on each node by SLURM_TASKS_PER_NODE.
# Rule: n0 gets one rank, as under mpirun. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back $MODEL; $NEXT
eval "\$(ferry slurm-env)"
SLURM_TASKS_PER_NODE="1(x\$SLURM_NNODES)" ferry run --emulate openmpi4 --bind-to none hostname | grep -c n0
END
submit --nodes=4 --ntasks=16
write_restarts 0
take_back n3
next_run
finish
must_be_right 1
