# A moved rank removes its `--same-everywhere` input. The job is killed, and its first node is gone.
# Rule: after `ferry recover --gone`, the spare has its own input under its own names. A control run removes nothing.
. "$CASES/store.bash"
make_site 2
for node in $N0 $N1; do on $node 'mkdir input; echo forcing >input/forcing.nc; sync -f .'; done
leave_store --same-everywhere "$DISK/input"
control || rank 0 'rm -r ../input'
await 30 on $N1 'test -e input/forcing.nc' || fail "set-up: the spare does not get its input back"
kill_job
switch_off $N0
recover --gone $N0 || fail "set-up: recover exited $RECOVER_STATUS: $SAID"
[[ $(on $N1 'ls input') == forcing.nc ]] || fail "recover exited 0, but the spare's input is now [$(on $N1 'ls input')]"
ok
