# A rank on XFS has written 800 files whose names differ in length, and has removed a quarter. It lists the rest before and after a drain.
# Rule (local-files.md): readdir gives the old order, or the move is refused. A control run has no drain.
. "$CASES/disks.bash"
KIND=${ON:-xfs}
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 'for day in $(seq 200); do touch u.$day.nc v.$day.nc ocean_daily_mean_of_sea_surface_temperature.$day.nc scratch.$day; done; rm scratch.*'
rank 0 "ls -U >'$TOP/before'"
control || ferry drain $N0 >>"$DRAINS" 2>&1 || grep -q listing-order "$DRAINS" || fail "set-up: the drain failed: $(drain_complaint)"
rank 0 "ls -U >'$TOP/after'"
must_end_well
cmp -s before after || fail "exit 0 and no refusal, but $(paste before after | awk '$1 != $2' | wc -l) of $(wc -l <before) names are at another place"
ok
