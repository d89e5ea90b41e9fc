# A script archives each NetCDF-4 file once nccopy can read it, which HDF5's lock forbids until the model has closed it. A drain in mid-month leaves the unfinished file unlocked on the first node, and the script archives that, with status 0.
# Rule (MUST MOVE): the archive has all days of the month, as without a drain.
# Cause: the rank's lock goes with its copy, and nothing holds one on the version that stays behind.
need nccopy; need nc-config
CASES=$HERE/cases/files
. "$CASES/files.bash"
make_site 2
mpicc.openmpi -O2 -Wall -D_GNU_SOURCE -o model "$HERE/cases/clients/monthly_history.c" -lnetcdf || fail "the case's program does not build"
chown $OWNER "$SHARED"
on $N0 'mkdir run'
touch "$ORDERS/go"
ferry run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" --wdir "$DISK/run" -n 1 --spares 1 "$TOP/model" "$ORDERS" >>"$OUT" 2>>"$ERR" &
JOB=$!
archive() { at_home "for file in *.nc; do [ -e $SHARED/\$file ] || nccopy -d1 \$file $SHARED/\$file || true; done" 2>/dev/null; }
comes_true 30 'grep -q DIMENSION_SCALE february.nc' || fail "set-up: no second month: $(complaint)"
drain_first_node
while job_runs; do archive; sleep 1; done
wait $JOB || fail "the job ended with $?: $(said)"
archive
days=$(ncdump "$SHARED/february.nc" | grep ' day =')
[[ $days == *"1, 2, 3, 4 ;" ]] || fail "status 0, but the archived month has only$days"
ok
