# MUST NOT HARM: an ordinary user has an empty scratch directory, in one of root's, on all nodes but the last spare. The rank first uses it on the other spare, and leaves it empty.
# Rule: after a drain of that spare the rank can still write there. In a control run there is no second drain.
AS_USER=1
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do inside $node chown 0:0 "$DISK"; done
for node in $N0 $N1; do inside $node install -d -o $OWNER -m 700 "$DISK/user"; done
WORK=$TOP start_job -n 1 --spares 2 --rejoin manual -x "LOCAL=$DISK/user"
use='(echo written >$LOCAL/step && cat $LOCAL/step && rm $LOCAL/step) 2>&1 || true'
rank 0 true
must_drain $N0 --to $N1
rank 0 "$use"
control || ferry drain $N1 --to $N2 >>"$DRAINS" 2>&1
rank 0 "$use"
end_job
must_be_right written written
