# with_lost_power STAGING BEFORE AFTER: a rank runs BEFORE, and is moved. Its first node loses power before it has
# written that out. The rank runs AFTER, syncs its disk with success, and ends.
. "$CASES/site.bash"
with_lost_power() {
  MOUNT=,commit=300 make_site 2
  on $N0 "mkdir run; cd run; $1; sync -f ."
  start_job -n 1 --spares 1 --rejoin manual
  rank 0 "$2"
  ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"
  control && inside $N0 sync -f "$DISK"
  lose_power $N0
  connect $N0
  rank 0 "$3; sync -f ."
  end_job
}
must_hold_or_fail() { ((JOB_STATUS != 0)) || on $N0 "cd run; test $1" || fail "status 0, but not: $1"; ok; }
