# A script stages a part of the input on each of its nodes in turn, outside its model's working directory. Slurm takes n1 back in the first run.
# Rule (later-jobs.md): the heir's file may be another model's. So the next run is refused by name, until the user has chosen. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
MODEL="--wdir $PWD/disk/run $PWD/program $PWD/orders"
start_slurm 3
cat >script <<END
for part in 0 1 2; do srun -N 1 -n 1 -w n\$part sh -c "mkdir disk/run; echo part \$part >disk/restart"; done
ferry run --bind-to none --spares 1 -n 2 --hand-back $MODEL; $NEXT
$(control || echo "ferry run --spares 1 -n 2 $READER || echo \$? >refused
ferry srun -N 1 -n 1 -w n0 true
srun -N 1 -n 1 -w n2 sh -c 'mv disk/restart.ferry-* disk/restart'
ferry recover --gone n1 >&2")
ferry run --bind-to none --spares 1 -n 2 --wdir $PWD/disk $PWD/program $PWD/orders
END
submit --nodes=3
for r in 0 1; do rank $r "grep -q 'part $r' ../restart"; done
take_back n1
next_run
control || refused_for 'n2 has the place of n1, but a file of its own'
read_restarts 0 1
