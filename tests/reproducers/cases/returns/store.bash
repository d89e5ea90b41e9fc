# leave_store [OPTION...]: a job on N0 is drained onto N1, and syncs a new restart file there.
. "$CASES/site.bash"
leave_store() {
  on $N0 'mkdir run; echo "day 0" >run/restart; sync -f .'
  start_job -n 1 --spares 1 --rejoin manual "$@"
  rank 0 true
  must_drain $N0
  rank 0 'echo "day 18" >restart; sync -f .'
}
at_home() { on $N0 'cat run/restart'; }
must_recover() {
  recover "$@" && [[ $(at_home) == "day 18" ]] || fail "recover exited $RECOVER_STATUS with \"$(at_home)\" at home: $SAID"
}
must_not_recover() { ! recover "$@" || fail "recover exited 0 with \"$(at_home)\" at home: $SAID"; }
next_job_runs() { ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N0 -n 1 true 2>>"$ERR"; }
must_have_no_record() { [[ -z $(ls "$FERRY_HOME/returns") ]] || fail "records are left: $(ls "$FERRY_HOME/returns")"; }
