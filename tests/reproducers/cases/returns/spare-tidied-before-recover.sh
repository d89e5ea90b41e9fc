# The first node is off at the job's end, so the files get their names on the spare. There the user archives the NetCDF files with `find`.
# `ferry recover` must then bring the first node up to date, or fail. It must not remove that node's input, which the job has never removed.
AS_USER=1
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run input; echo forcing >input/forcing.nc; echo "day 0" >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
rank 0 'echo "day 9" >restart; echo result >history.nc'
switch_off $N0
end_job
grep -q "$N0 is only cut off" "$ERR" || fail "set-up: the node did not count as silent: $(complaint)"
control || on $N1 "cp run/history.nc '$TOP'; find . -name '*.nc' -delete"
connect $N0
recover
on $N0 'test -e input/forcing.nc' || fail "recover exited with $RECOVER_STATUS, and has removed the first node's input: $SAID"
ok
