# A drained node loses its files, and the input is staged there again. The rank then removes its own, and the job is killed.
# Rule: the used input has lost its name, as under mpirun, but the file that the rank never saw is kept, and ferry says so. A control run has no drain.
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
recover || fail "recover exited $RECOVER_STATUS: $SAID"
names=$(on $N0 'ls run' | xargs)
[[ $names == forcing.before-ferry-????????" result" && $SAID == *forcing.before-ferry-* ]] || fail "the first node has: $names"
ok
