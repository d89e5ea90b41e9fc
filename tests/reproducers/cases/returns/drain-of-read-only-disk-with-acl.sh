# An ACL lets an ordinary user write in a directory of root's. The operator remounts that failing disk read-only, and drains its node. The spare has the staged restart file.
# Rule (local-files.md): the files travel, or the move is refused. In a control run the disk stays writable.
AS_USER=1
need setfacl
. "$CASES/store.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; mkdir run; setfacl -m u:$OWNER:rwx run"; on $node 'echo "day 0" >run/restart'; done
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >restart; sync -f .'
control || inside $N0 mount -o remount,ro "$DISK" || fail "set-up: cannot remount"
ferry drain $N0 >>"$DRAINS" 2>&1
rank 0 'cat restart'
end_job
[[ $(<"$OUT") == "day 9" ]] || fail "after \"$(tail -1 "$DRAINS")\" the rank read \"$(<"$OUT")\" in place of its own \"day 9\", and the job ended with $JOB_STATUS"
ok
