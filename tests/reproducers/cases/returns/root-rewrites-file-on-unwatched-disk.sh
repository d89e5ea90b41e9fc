# A disk like /tmp is an overlay, as in a container, where the kernel does not name what has changed. A job of root's rewrites another user's file there, at home and on the spare.
# Rule (local-files.md): the first refuses the drain by name. The second is named at the rank's end, with 125. In a control run the job only reads them.
AS_USER=0
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do
  on $node "mkdir lower upper work; mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay '$DISK'"
  on $node "chmod 1777 .; mkdir run one two; echo 'day 0' | tee one/restart >two/restart; chown -R 1000 one two"
done
start_job -n 1 --spares 1
rank 0 'echo "day 9" >log'
if ! control; then
  rank 0 "echo 'day 9' >../one/restart"
  ferry drain $N0 >>"$DRAINS" 2>&1 && fail "the drain has left the file behind"
  grep -q "$DISK/one/restart on its node's own disk has changed" "$DRAINS" || fail "the refusal is: $(drain_complaint)"
fi
must_drain $N0 --local-dir "$DISK/one"
control || rank 0 "echo 'day 18' >../two/restart"
end_job
control && must_move
((JOB_STATUS == 125)) && [[ $(grep '^ferry:   ' "$ERR") == "ferry:   $DISK/two/restart" ]] ||
  fail "the job ended with $JOB_STATUS, and ferry names [$(grep '^ferry:   ' "$ERR")]"
ok
