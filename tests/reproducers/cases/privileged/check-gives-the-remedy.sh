# NO DRAIN: an ordinary user runs `ferry check` on a node without user namespaces, as root installs ferry-privileged-keeper step by step.
# Rule: it names the next step, and passes after the last.
. "$CASES/site.bash"
. "$CASES/../apps/other-user.bash"
must_name() { ! "$FERRY" check >"$OUT" 2>"$ERR" && grep -q "$1" "$OUT" || fail "ferry check does not say \"$1\": $(grep -m1 namespaces "$OUT")"; }
mv $KEEPER $KEEPER.whole
must_name "install ferry-privileged-keeper"
install $KEEPER.whole $KEEPER
must_name "setcap cap_sys_admin,cap_sys_time=p $KEEPER"
chmod u+s $KEEPER
must_name "chmod ug-s $KEEPER"
mv $KEEPER.whole $KEEPER
"$FERRY" check >"$OUT" 2>"$ERR" || fail "ferry check fails: $(grep -v -m1 ^ok "$OUT")"
ok
