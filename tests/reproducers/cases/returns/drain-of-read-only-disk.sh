# The operator remounts a failing disk read-only, and then drains its node. The rank has written its restart file there, and the spare has the staged one.
# Rule (local-files.md): the files travel, or a changed file that would stay behind refuses the move. In a control run the disk stays writable.
. "$CASES/store.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir run; echo "day 0" >run/restart; sync -f .'; done
start_job -n 1 --spares 1 --rejoin manual
rank 0 'echo "day 9" >restart; sync -f .'
control || inside $N0 mount -o remount,ro "$DISK" || fail "set-up: cannot remount"
ferry drain $N0 >>"$DRAINS" 2>&1
rank 0 'cat restart'
end_job
[[ $(<"$OUT") == "day 9" ]] || fail "after \"$(tail -1 "$DRAINS")\" the rank read \"$(<"$OUT")\" in place of its own \"day 9\", and the job ended with $JOB_STATUS"
ok
