# As stop-from-another-host, but that host does not see the launcher's records either.
# Rule (ferry-stop(1)): status 0 means that the files are at home. In a control run the command runs beside the launcher.
. "$CASES/store.bash"
make_site 2
leave_store
kill_nodes $N0
rank 0 'echo "day 27" >restart; head -c 4M /dev/urandom >history'
slow_link $N1 8mbit
elsewhere=(unshare --pid --fork --mount-proc sh -c 'mount -t tmpfs own "$FERRY_HOME/returns" && exec "$@"' sh)
! control || elsewhere=()
"${elsewhere[@]}" "$FERRY" stop 2>>"$ERR" || fail "stop has failed: $(tail -1 "$ERR")"
[[ $(at_home) == "day 27" ]] || fail "stop exited 0 with \"$(at_home)\" at home"
ok
