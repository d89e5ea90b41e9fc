# NO DRAIN: a workflow tool polls `sacct -j ID`, and takes the first line's state. Under `ferry sbatch` that was RESIZING even if the job never needed to shrink.
# Rule: every job that does not shrink is RUNNING and then COMPLETED, in one line, as under sbatch, which is the control run.
# A job that is split has exactly the lines that Slurm gives a plain job which shrinks itself, so accounting-says-resizing cannot pass.
# Cause: the job shrank before its script began.
# SECONDS: 300
. "$CASES/../reports/accounting.bash"
start_site 2
states() { as_user sacct --jobs "$ID" --allocations --noheader --format State | xargs; }

# follow OPTION...: submits a job that makes `ready`, and ends upon `stop`. Sets SEEN to what sacct says during it and after it.
follow() {
  rm -f ready stop
  submit --nodes=2 --ntasks-per-node=2 -o job.out "$@"
  await_model
  await 30 eval '[[ $(states) == *RUNNING ]]' || fail "during $*, sacct says \"$(states)\""
  SEEN=$(states)
  touch stop
  must_complete
  await 30 eval '[[ $(states) == *COMPLETED ]]' || fail "after $*, sacct says \"$(states)\""
  SEEN+=", $(states)"
  await 30 user_has_no_job || fail "$* has left a job"
}
must_see() { [[ $SEEN == "$1" ]] || fail "$2, sacct says \"$SEEN\", and not \"$1\""; }

pause='touch ready; until [ -e stop ]; do sleep 0.2; done'
follow --wrap "$pause"
must_see "RUNNING, COMPLETED" "without a launch"
follow --no-requeue --wrap 'mpirun ./model wait'
must_see "RUNNING, COMPLETED" "for a job that stays whole"
control && ok
follow --script-partition=service --wrap 'mpirun ./model wait'
must_see "RUNNING, COMPLETED" "with --script-partition"
# Accounting tells a job's lines apart by their second, so the shrink must not share the submission's.
follow --wrap 'sleep 2; mpirun ./model wait'
of_split=$SEEN
SBATCH=(sbatch)
follow --wrap "sleep 2; until scontrol update JobId=\$SLURM_JOB_ID NodeList=\$SLURMD_NODENAME; do sleep 1; done; $pause"
must_see "$of_split" "for a plain job that shrinks itself"
ok
