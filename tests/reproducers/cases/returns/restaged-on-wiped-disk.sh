# A drained node loses its files, and the input is staged there again. The rank then removes its own, and the job is killed.
# Rule: the used input is gone, as under mpirun. If the order of the two is not known, it stays, and `ferry recover` names it and exits 1. A control run has no drain.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run; echo forcing >run/forcing'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
control && end_job && ok
must_drain $N0
on $N0 'rm -r run; mkdir run; echo forcing >run/forcing'
rank 0 'rm forcing; echo result >result; sync -f .'
kill_job
recover
names=$(on $N0 'ls run' | xargs)
[[ "$RECOVER_STATUS $names" == "0 result" || "$RECOVER_STATUS $names $SAID" == "1 forcing result "*run/forcing* ]] ||
  fail "recover exited $RECOVER_STATUS, and the first node has: $names"
ok
