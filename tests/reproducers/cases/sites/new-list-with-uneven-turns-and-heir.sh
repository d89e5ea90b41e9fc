# Slurm takes n1 back from a model. A line of Hydra's then has a host file that names the three nodes that are left in uneven turns.
# Rule (later-jobs.md): nothing shows which turns n1 would have had, so that line is refused by name. A control run has neither.
. "$CASES/chain.bash"
start_slurm 4
printf '%s\n' n0 n2 n3 n0 n2 >hosts
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back $MODEL; $NEXT
ferry run --emulate hydra -f hosts -n 5 $READER || echo \$? >refused
ferry run --bind-to none --spares 1 -n 3 $MODEL
END
control && sed -i /hydra/d script
submit --nodes=4
write_restarts 0 1 2
take_back n1
next_run
control || refused_for 'does not show where n1 would have been'
read_restarts 0 1 2
