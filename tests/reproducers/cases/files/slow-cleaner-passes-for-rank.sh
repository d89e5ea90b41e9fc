# Root's cleaner takes the input from the store, and its decoy only when the first node has given that name up.
# Rule (early-copies.md): the job ends with 125, and `ferry recover` shows the first node's version again.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; echo forcing >run/forcing.nc'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
inside $N1 find "$DISK" -name forcing.nc -delete
comes_true 40 'test ! -e forcing.nc' || fail "set-up: the removal does not go ahead"
inside $N1 find "$DISK" -name '*.nc' -delete
end_job
((JOB_STATUS == 125)) || fail "the job ended with $JOB_STATUS"
recover && fail "recover exited 0, although the cleaner has taken the input"
left=$(on $N0 'grep -r . | sed "s/ferry-[0-9a-f]*/ferry-ID/"')
[[ $left == run/forcing.nc.before-ferry-ID:forcing ]] || fail "the first node has $left: $SAID"
ok
