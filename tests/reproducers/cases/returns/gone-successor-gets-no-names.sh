# The first node is replaced, and its successor is then drained with a deadline. The job ends, the successor is reclaimed, and `ferry recover --gone` names it.
# Rule (files-go-home.md): that gives the files their names beside the kept copy. In a control run the first node is not replaced, and is itself reclaimed.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
leave_store
home=$N0
control || { home=$N2; ferry replace $N0 $N2 >>"$DRAINS" 2>&1; } || fail "set-up: $(drain_complaint)"
must_drain $home --deadline 100
end_job
grep -q 'keeps a copy' "$ERR" || fail "set-up: no copy was kept"
switch_off $home
recover --gone $home
[[ $(on $N1 'cat run/restart') == "day 18" ]] || fail "recover exited $RECOVER_STATUS, and the result has no name on the spare: $SAID"
ok
