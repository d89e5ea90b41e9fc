# Two jobs in a row end while a deadline has closed their first node, so the spare keeps two copies. The node is lost, and `ferry recover --gone` takes the earlier job first, as it does for half of all ids.
# Rule (files-go-home.md): another job's outdated copy gives its name to the job's output. In a control run the later job is taken first.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
for day in 18 36; do
  start_job --job to-$day -n 1 --spares 1 --rejoin manual
  rank 0 "echo 'day $((day - 9))' >restart"
  must_drain $N0 --deadline 120
  rank 0 "echo 'day $day' >restart; sync -f ."
  end_job
  ((JOB_STATUS == 0)) || fail "set-up: the job ended with $JOB_STATUS"
done
switch_off $N0
days="18 36"
! control || days="36 18"
for day in $days; do recover --job to-$day --gone $N0 || ok; done
seen=$(on $N1 'cat run/restart')
[[ $seen == "day 36" ]] || fail "recover exited 0, and the restart file reads \"$seen\": $SAID"
ok
