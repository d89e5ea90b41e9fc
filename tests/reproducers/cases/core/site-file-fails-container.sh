# NO DRAIN: FERRY_CONFIG names a site file, which the container of `ferry run apptainer exec` does not show.
# Rule (containers.md): the agents start in the container. In a control run the file lies in a bound directory.
# Cause: adopt_containers_settings() in cli/launch/container.cpp runs `ferry check` in the container with that variable.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run
on $N0 'mkdir run'
export FERRY_CONFIG=$SCRATCH/ferry.conf
control && FERRY_CONFIG=$TMPDIR/ferry.conf
echo "notice = 120" >"$FERRY_CONFIG"
env -C "$DISK/run" "${AS[@]}" "$FERRY" run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" -n 1 --spares 1 \
  apptainer exec --no-home --no-mount tmp --bind "/usr,/etc,$TMPDIR,$ORDERS,$TOP/program" "$TOP/sandbox" \
  "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
JOB=$!
try_rank 0 true || fail "the job did not start: $(complaint)"
! grep -q 'no rank can move' "$ERR" || fail "$(complaint)"
must_end_well
ok
