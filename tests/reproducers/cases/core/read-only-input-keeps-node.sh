# Every node has the job's input on its disk, and the container binds it read-only. A node is drained, and the job has a --release-command.
# Rule: the spare had to have that input to start, so the node is given up. A control run binds it writable.
# Cause: is_shown() in image/local/uncopied_files.cpp counts only writable mounts.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
mkdir sandbox/data
make_site 2
install -d -o $OWNER disk/run disk/input
for node in $N0 $N1; do on $node 'mkdir run input; echo mesh >input/mesh; touch -d 2020-01-01 input/mesh'; done
env -C "$DISK/run" "${AS[@]}" "$FERRY" run --bind-to none --launcher ssh --ssh "$SCRATCH/ssh" --host "$HOSTS" -n 1 --spares 1 \
  --borrow-command false --release-command "touch $ORDERS/released" apptainer exec --no-home --no-mount tmp \
  --bind "/usr,/etc,$TMPDIR,$ORDERS,$TOP/program,$DISK/input:/data$(control || echo :ro)" "$TOP/sandbox" \
  "$TOP/program" "$ORDERS" >>"$OUT" 2>>"$ERR" &
JOB=$!
rank 0 'cp /data/mesh restart'
must_drain $N0
await 25 test -e "$ORDERS/released" || fail "the node is kept: $(last_said)"
must_end_well
ok
