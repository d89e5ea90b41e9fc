# Slurm takes n1 back in a model's run. The next line names the other nodes, with four slots in all.
# Rule: it starts four ranks, as under mpirun. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --map-by node --hand-back $MODEL; $NEXT
ferry run --emulate openmpi4 --bind-to none --host n0:2,n2:1,n3:1 echo rank | wc -l
END
submit --nodes=4 --exclusive
write_restarts 0 1 2
take_back n1
next_run
finish
must_be_right 4
