# A host runs only a job's launcher. `ferry drain --here --dry-run` is given there, and then the drain.
# Rule (draining.md): a dry run makes every check. In a control run the launcher is on another host.
. "$CASES/site.bash"
make_site 3
inside $N2 mount -t tmpfs run /run
on $N0 'mkdir run'
HOSTS=$N0,$N1
control || AS=(inside $N2 "${AS[@]}")
start_job -n 1 --spares 1
rank 0 true
! control || AS=(inside $N2 "${AS[@]}")
ferry drain --here --dry-run || ok
ferry drain --here >>"$DRAINS" 2>&1 || fail "the dry run exited 0, and the drain said: $(drain_complaint)"
ok
