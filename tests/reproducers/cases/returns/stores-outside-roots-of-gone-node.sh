# An ordinary user has a single file, and an unused scratch directory that the spare lacks. The first node is drained, and is off when the job ends. In a first job the rank writes neither, and in a second one both.
# Rule (store-sites.md): the first job ends with 0. The second does not, says where its files are, and `ferry recover` brings them home. In a control run the node stays on.
AS_USER=1
. "$CASES/machines.bash"
make_machines 2
for node in $N0 $N1; do inside $node mkdir /var/jobs; done
inside $N0 sh -ec "install -d -o $OWNER -g $OWNER /var/jobs/17 /var/jobs/17/empty; install -o $OWNER /dev/null /var/jobs/log"
run_job() {
  WORK=/scratch start_job -n 1 --spares 1 --rejoin manual "${SHARED[@]}"
  rank 0 true
  must_drain $N0
  control || switch_off $N0
  rank 0 "$1"
  end_job
  connect $N0
}
run_job 'test -d /var/jobs/17/empty'
((JOB_STATUS == 0)) || fail "the first job ended with $JOB_STATUS: $(tail -1 "$ERR")"
recover || fail "recover exited $RECOVER_STATUS after the first job: $SAID"
run_job 'echo "day 18" | tee /var/jobs/17/restart >/var/jobs/log'
control || { ((JOB_STATUS != 0)) && grep -q '\.ferry-store-' "$ERR"; } || fail "the second job ended with $JOB_STATUS: $(tail -1 "$ERR")"
recover || fail "recover exited $RECOVER_STATUS: $SAID"
found=$(on $N0 'cat /var/jobs/17/restart /var/jobs/log | xargs')
[[ $found == "day 18 day 18" ]] || fail "the first node has \"$found\": $SAID"
ok
