# The first node is replaced, and its successor is switched off before the job ends. The user gives the `ferry recover --gone` that ferry has printed.
# Rule (files-go-home.md): ferry names the node whose files are outdated, and that command removes the copy. In a control run the first node is not replaced.
. "$CASES/store.bash"
make_site 3
HOSTS=$N0,$N1
leave_store
home=$N0
control || { home=$N2; ferry replace $N0 $N2 >>"$DRAINS" 2>&1; } || fail "set-up: $(drain_complaint)"
must_drain $home
switch_off $home
end_job
named=$(sed -n 's/.*`ferry recover --gone \([0-9.]*\)` to remove the copy.*/\1/p' "$ERR")
[[ -n $named ]] || fail "set-up: no advice was given: $(tail -1 "$ERR")"
recover --gone "$named"
! on $N1 'ls -d .ferry-store-*' || fail "$home is off, and after --gone $named, with status $RECOVER_STATUS, the copy stays: $SAID"
ok
