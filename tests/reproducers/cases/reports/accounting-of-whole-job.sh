# NO DRAIN: a workflow tool polls `sacct -j ID`. Under `ferry sbatch` even a script without a launch showed RESIZING.
# Rule: such a job has one line, as under sbatch, which is the control run. A job that was split has its state in the last.
# Cause: the job shrank before its script began. Slurm records each size, so accounting-says-resizing cannot pass once it has.
. "$CASES/../reports/accounting.bash"
start_site 2
states() { as_user sacct --jobs "$ID" --allocations --noheader --format State | xargs; }
for command in true 'mpirun ./model'; do
  submit --nodes=2 --ntasks-per-node=2 -o job.out --wrap "$command"
  must_complete
  await 30 eval '[[ $(states) == *COMPLETED ]]' || fail "after $command, sacct says \"$(states)\""
  [[ $command != true || $(states) == COMPLETED ]] || fail "without a launch, sacct says \"$(states)\""
done
ok
