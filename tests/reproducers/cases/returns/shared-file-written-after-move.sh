# Each node has two tables of root's that everybody may write. A daemon adds to one, which an ordinary user's moved rank only reads. The rank adds to the other.
# Rule (local-files.md): the write succeeds. A further drain is refused, and the job ends with 125. Both name only the rank's file. A control run has no drain.
AS_USER=1
. "$CASES/machines.bash"
make_machines 3
for node in $N0 $N1 $N2; do inside $node sh -ec 'mkdir /var/tables; install -m 666 /dev/null /var/tables/jobs; install -m 666 /dev/null /var/tables/daemon'; done
WORK=/scratch start_job -n 1 --spares 2 "${SHARED[@]}"
rank 0 true
control || must_drain $N0 --to $N1
inside $N1 sh -c 'echo started >>/var/tables/daemon'
rank 0 'cat /var/tables/daemon >/dev/null; echo "day 9" >>/var/tables/jobs; cat /var/tables/jobs'
control || ! ferry drain $N1 --to $N2 >"$SCRATCH/second.log" 2>&1 || fail "the rank has left its line behind"
end_job
control && must_be_right "day 9"
grep -q /var/tables/jobs "$SCRATCH/second.log" || fail "the drain said: $(<"$SCRATCH/second.log")"
((JOB_STATUS == 125)) && grep -q /var/tables/jobs "$ERR" || fail "the job ended with $JOB_STATUS: $(complaint)"
! grep -q /var/tables/daemon "$ERR" || fail "the daemon's file is named"
ok
