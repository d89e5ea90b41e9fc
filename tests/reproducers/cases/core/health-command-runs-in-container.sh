# NO DRAIN: the site's health command looks for a directory that every node has. The job is `ferry run apptainer exec`, which does not bind it.
# Rule: a healthy node is not drained. In a control run the job has no container.
# Cause: the agent runs the command, and cli/launch/container.cpp has put the agent into the container.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run
for node in $N0 $N1; do on $node 'mkdir run project'; done
export FERRY_CONFIG=$TMPDIR/ferry.conf
printf '%s\n' "health-command = echo >>$ORDERS/checks; test -d $DISK/project" "health-period = 1" >"$FERRY_CONFIG"
if control; then start_job -n 1 --spares 1; else start_in_container "$DISK/run"; fi
has_checked() { (($(cat "$ORDERS/checks" 2>/dev/null | wc -l) >= 8)) || grep -q 'being drained' "$ERR"; }
await 60 has_checked || fail "set-up: the health command does not run"
must_end_well
! grep -q 'being drained' "$ERR" || fail "$(grep 'being drained' "$ERR")"
ok
