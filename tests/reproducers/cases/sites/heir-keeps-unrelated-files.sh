# The spare has a file from before the allocation in the model's working directory, and an earlier step's result in a directory that no rank changes. Slurm takes n1 back.
# Rule (later-jobs.md): no rank can have removed their like, so both keep their names. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
start_slurm 3
echo old >"$(disk_of 2)/notes"
began=$(date +%s)
await 5 eval '(($(date +%s) > began))' # Slurm's times are in seconds.
cat >script <<END
srun --overlap mkdir disk/small
srun --overlap -N 1 -n 1 -w n2 sh -c 'sleep 0.1; echo result >disk/small/result'
ferry run --bind-to none --spares 1 -n 2 --hand-back $MODEL
srun --overlap -N 1 -n 1 -w n2 cat disk/notes disk/small/result
END
submit --nodes=3
write_restarts 0 1
take_back n1
touch orders/stop
finish
must_be_right old result
