# A script stages two models on all its nodes. The small one runs on n2 alone. The large one has n2 as its spare, and Slurm takes n1 back from it.
# Rule: the small model, whose files no rank of the large one has touched, goes on from its own restart file. In a control run Slurm takes nothing.
. "$CASES/slurm.bash"
start_slurm 3
cat >script <<END
srun --overlap sh -c 'cd $PWD/disk; mkdir large small; echo day 0 >small/restart'
srun --overlap -N 1 -w n2 sh -c 'echo day 9 >$PWD/disk/small/restart'
ferry run --bind-to none --spares 1 -n 2 --hand-back --wdir $PWD/disk/large $PWD/program $PWD/orders || exit
srun --overlap -N 1 -n 1 -w n2 cat $PWD/disk/small/restart
END
salloc --quiet --nodes=3 sh script >"$OUT" 2>"$ERR" &
JOB=$!
for r in 0 1; do rank $r 'echo result >result'; done
if ! control; then
  set_state n1 DRAIN
  await 40 grep -q 'handed n1 back' "$ERR" || fail "set-up: n1 was not handed back"
fi
touch orders/stop
finish
must_be_right "day 9"
