# The line is `apptainer exec --bind DIRECTORY`, for a directory that the script has made on its ranks' nodes. The spare's disk is empty.
# Rule (local-files.md: "A spare needs no staging"): the job starts, and the drain succeeds. In a control run the spare has the directory.
# Cause: describe_entry() in cli/launch/container.cpp makes only the working directory, and Apptainer fails for any other missing source.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
mkdir sandbox/data
make_site 2
install -d -o $OWNER disk/run disk/data
on $N0 'mkdir run data'
control && on $N1 'mkdir data'
env -C "$DISK/run" "${AS[@]}" "$FERRY" run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" -n 1 --spares 1 \
  apptainer exec --no-home --no-mount tmp --bind "/usr,/etc,$TMPDIR,$ORDERS,$TOP/program,$DISK/data:/data" "$TOP/sandbox" \
  "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
JOB=$!
try_rank 0 'echo "day 1" >/data/restart' || fail "the job did not start: $(last_said)"
ferry drain $N0 >>"$DRAINS" 2>&1 || fail "the drain failed: $(drain_complaint)"
rank 0 'grep -q "day 1" /data/restart'
must_end_well
ok
