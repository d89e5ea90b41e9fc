# Two jobs in a row leave kept copies. The second has gone back to an older restart file, by a rename. The first node is lost, and `ferry recover --gone` is given for each job in turn.
# Rule (files-go-home.md): another job's outdated copy gives its name to the job's output. A control run goes back by a copy.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo "day 0" >run/restart'
run() {
  start_job --job "$1" -n 1 --spares 1 --rejoin manual
  rank 0 true
  must_drain $N0 --deadline 120
  rank 0 "$2; sync -f ."
  end_job
  ((JOB_STATUS == 0)) || fail "set-up: the job ended with $JOB_STATUS"
}
go_back=mv
! control || go_back=cp
run first 'mv restart restart.old; echo diverged >restart'
run second "$go_back restart.old restart"
switch_off $N0
for job in first second; do recover --job $job --gone $N0 || ok; done
seen=$(on $N1 'cat run/restart')
[[ $seen == "day 0" ]] || fail "recover exited 0, and the restart file reads \"$seen\": $SAID"
ok
