# An ordinary user has an empty scratch directory, in one of root's, on both first nodes and not on the spare. No rank touches it. One rank visits the other's node, and goes back.
# Rule: that other node can still be drained. A control run has no visit.
AS_USER=1
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do inside $node chown 0:0 "$DISK"; done
for node in $N0 $N1; do inside $node install -d -o $OWNER -m 700 "$DISK/user"; done
WORK=$TOP start_job -n 2 --spares 1 --rejoin manual
for r in 0 1; do rank $r true; done
control || for node in $N1 $N0; do ferry move 0 --to $node >>"$DRAINS" 2>&1 || fail "set-up: the move failed: $(drain_complaint)"; done
sleep 2
ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1 || fail "the drain was refused: $(drain_complaint)"
rank 0 'echo running'
end_job
must_be_right running
