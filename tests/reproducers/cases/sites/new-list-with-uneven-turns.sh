# Slurm takes a model's idle spare back. A line of Hydra's then has a host file that names the three other nodes in uneven turns.
# Rule: the ranks follow the file's lines, as under mpiexec. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 4
printf '%s\n' n0 n1 n2 n0 n1 >hosts
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back $MODEL; $NEXT
ferry run --emulate hydra -f hosts -n 5 sh -c 'echo rank \$PMI_RANK: \$(cat disk/restart)'
END
submit --nodes=4
write_restarts 0 1 2
take_back n3
next_run
finish
must_be_right "rank "{0,3}": part 0" "rank "{1,4}": part 1" "rank 2: part 2"
