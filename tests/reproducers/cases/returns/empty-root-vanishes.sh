# MUST NOT HARM: an ordinary user has a scratch directory on the first node, in one of root's, and none on the spare. The rank uses it in each step, and it is empty during the drain.
# Rule (local-files.md: "The ranks see them at the old paths"): the rank can still write there.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node chown 0:0 "$DISK"; done
inside $N0 install -d -o $OWNER -m 700 "$DISK/user"
WORK=$TOP start_job -n 1 --spares 1 -x "LOCAL=$DISK/user"
use='(echo written >$LOCAL/step && cat $LOCAL/step && rm $LOCAL/step) 2>&1 || true'
rank 0 "$use"
control || ferry drain $N0 >>"$DRAINS" 2>&1
rank 0 "$use"
end_job
must_be_right written written
