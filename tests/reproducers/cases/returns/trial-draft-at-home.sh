# A rank with a file of 40% of its disk moves away and back. Unless it is WRITTEN_ONCE, it then replaces that file.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1
checkpoint='head -c 21M /dev/urandom >restart.new; mv restart.new restart'
rank 0 "$checkpoint"
must_drain $N0
ferry undrain $N0 >/dev/null
ferry drain $N1 >>"$DRAINS" 2>&1 || [[ -z ${WRITTEN_ONCE:-} ]] || fail "the drain was $(drain_complaint)"
[[ -n ${WRITTEN_ONCE:-} ]] || try_rank 0 "set -e; $checkpoint" || fail "$(grep -v ^ferry "$ERR" | tail -1)"
end_job
must_not_harm
