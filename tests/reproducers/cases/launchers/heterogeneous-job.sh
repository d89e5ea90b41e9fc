# NO DRAIN: a coupled model asks for its two parts with `#SBATCH hetjob`. The first component has nodes to spare.
# Rule: each part runs on its own component, with that component's tasks unless the line says otherwise. A line with one part has the first.
. "$CASES/heterogeneous.bash"
submit_with_components <<'END'
show='echo $0 $SLURM_PROCID $SLURMD_NODENAME'
$SRUN -N 1 -n 2 sh -c "$show" ocean : -n 1 sh -c "$show" writer &&
  $SRUN sh -c "$show" first : sh -c "$show" second &&
  $SRUN sh -c "$show" alone &&
  ! $SRUN true : true : true
END
finish
must_be_right "ocean "{0,1}" n0" "writer 2 n3" {first,alone}" "{"0 n0","1 n1","2 n2"} "second "{3,4}" n3"
