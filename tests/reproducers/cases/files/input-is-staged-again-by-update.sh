# A moved rank removes its input. When that has gone from the first node too, the script stages it again by `cp -u`, which would skip an outdated file.
# Rule (early-copies.md): the job ends with 0, and the next run finds the input. Another that the script has not staged stays removed.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; cd run; echo forcing >master; cp -p master forcing.nc; echo mesh >mesh.nc'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 'rm forcing.nc mesh.nc'
comes_true 40 'test ! -e forcing.nc' || fail "the first node keeps the input that the rank has removed"
at_home 'cp -pu master forcing.nc'
end_job
left=$(on $N0 'grep -r . | sort | xargs')
[[ "$JOB_STATUS $left" == "0 run/forcing.nc:forcing run/master:forcing" ]] || fail "status $JOB_STATUS, and the first node has $left: $(said)"
ok
