# A script follows returning-nodes.md: a model, `ferry slurm-env`, and Slurm's srun, whose tasks copy each node's result to the file server under their numbers. Slurm takes n1 back during the model.
# Rule (README: the output is that of a run in which nothing moved): each part has its own number. In a control run Slurm takes nothing.
. "$CASES/chain.bash"
[[ -v UPDATE ]] || UPDATE='"$(ferry slurm-env)"'
start_slurm 4
cat >script <<END
ferry run --bind-to none --spares 1 -n 3 --hand-back $MODEL
eval $UPDATE
srun -N 3 -n 3 sh -c 'cp disk/restart result.\$SLURM_PROCID'
grep . result.*
END
submit --nodes=4
write_restarts 0 1 2
take_back n1
touch orders/stop
finish
must_be_right "result.0:part 0" "result.1:part 1" "result.2:part 2"
