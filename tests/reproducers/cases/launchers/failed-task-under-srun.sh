# NO DRAIN: srun starts a farm of tasks without MPI, of which one exits with 3 and one is killed.
# Rule: the third finishes and the status is the highest, unless the line has -K.
. "$CASES/rules.bash"
start_slurm 1
srun_line '-N1 -n4' -n 3 sh -c 'case $SLURM_PROCID in 0) exit 3;; 1) kill -9 $$;; esac; sleep 4; echo finished'
expect 137 finished
srun_line '-N1 -n4' -K -n 2 sh -c '[ $SLURM_PROCID = 1 ] || exit 3; sleep 100; echo finished'
((JOB_STATUS != 0)) && [[ ! -s $OUT ]] || fail "-K has not ended the job: $JOB_STATUS"
ok
