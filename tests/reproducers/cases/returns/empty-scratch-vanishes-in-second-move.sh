# An ordinary user has a scratch directory, in one of root's, on the first node and on one spare, and none on the other. The rank uses it now and then, and it is empty during both drains.
# Rule: MUST NOT HARM; the rank can still write there. In a control run the rank also uses it between the drains.
AS_USER=1
. "$CASES/site.bash"
make_site 3
for node in $N0 $N1 $N2; do inside $node chown 0:0 "$DISK"; done
for node in $N0 $N1; do inside $node install -d -o $OWNER -m 700 "$DISK/user"; done
WORK=$TOP start_job -n 1 --spares 2 --rejoin manual -x "LOCAL=$DISK/user"
use='(echo written >$LOCAL/step && cat $LOCAL/step && rm $LOCAL/step) 2>&1 || true'
rank 0 "$use"
must_drain $N0 --to $N1
control && rank 0 'touch $LOCAL/step; rm $LOCAL/step'
ferry drain $N1 >>"$DRAINS" 2>&1
rank 0 "$use"
end_job
must_be_right written written
