# A job has a name of 90 characters, as from a sweep of parameters. `ferry drain --here --dry-run` is given on its node, and then the drain.
# Rule (patching.md): the dry run exits 0 if each job could leave. In a control run the name is short.
. "$CASES/site.bash"
make_site 2
inside $N0 mount -t tmpfs run /run
on $N0 'mkdir run'
name=ocean
control || name=$(printf 'ocean%.0s' {1..18})
start_job -n 1 --spares 1 --job $name
rank 0 true
said=$(inside $N0 "${AS[@]}" "$FERRY" drain --here --dry-run 2>&1) && ok
inside $N0 "${AS[@]}" "$FERRY" drain --here >>"$DRAINS" 2>&1 || fail "set-up: the drain failed"
fail "the drain exited 0, but the dry run had said: ${said//ocean/}"
