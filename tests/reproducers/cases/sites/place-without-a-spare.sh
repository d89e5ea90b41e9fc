# A model has no spare, so n1's rank moves in beside another when Slurm takes n1 back. The script then runs a small step, and the model again.
# Rule (later-jobs.md): the step starts, and the model is refused by name until `ferry recover --gone n1`. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 3
cat >script <<END
ferry run --bind-to none -n 3 --map-by node --hand-back $MODEL; $NEXT
ferry srun -n 2 true
$(control || echo "ferry run -n 3 --map-by node $READER || echo \$? >refused; ferry recover --gone n1 >&2")
ferry run -n 3 --map-by node true
echo all have run
END
submit --nodes=3 --ntasks-per-node=2
write_restarts 0 1 2
take_back n1
next_run
control || refused_for 'rank 1 had its local files on n1'
finish
must_be_right "all have run"
