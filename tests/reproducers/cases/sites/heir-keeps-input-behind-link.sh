# A script stages a part of the input on each of its nodes, one after the other, and runs a model twice. Its --wdir is a symbolic link. Slurm takes n1 back in the first run.
# Rule (later-jobs.md: what the heir had "under a name that the ranks have brought" is set aside): each rank reads its own part. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
ln -s disk scratch
MODEL="--wdir $PWD/scratch $PWD/program $PWD/orders"
start_slurm 3
cat >script <<END
for part in 0 1 2; do srun -N 1 -n 1 -w n\$part sh -c "echo part \$part >$PWD/disk/restart"; done
model() { ferry run --bind-to none --spares 1 -n 2 --hand-back $MODEL; }
model; $NEXT; model
END
submit --nodes=3
for r in 0 1; do rank $r "grep -q 'part $r' restart"; done
take_back n1
next_run
read_restarts 0 1
