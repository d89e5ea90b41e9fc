# A cleaner empties the store, and begins with the input. The first node has given that name up by the time at which the damage shows.
# Rule (early-copies.md): once the user has given the store up, the next job finds the first node's version as NAME.before-ferry-ID.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; echo forcing >run/forcing.nc'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
inside $N1 find "$DISK" -name forcing.nc -delete
comes_true 40 'test ! -e forcing.nc' || fail "set-up: the removal does not go ahead"
inside $N1 find "$DISK" -mindepth 1 -delete
end_job
((JOB_STATUS == 125)) || fail "the job ended with $JOB_STATUS"
recover --gone $N1
start_job -n 1 --spares 1 --rejoin manual
try_rank 0 'grep -q forcing forcing.nc.before-ferry-*' || fail "the next job lacks the input, and its node has $(on $N0 'find . -type f'): $(said)"
end_job
ok
