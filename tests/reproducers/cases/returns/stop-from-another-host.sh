# A job whose drained first node has rebooted is ended by `ferry stop` on a host that does not have its launcher. The caller then reads its restart file.
# Rule (ferry-stop(1)): status 0 means that the job is gone. In a control run the command runs beside the launcher.
. "$CASES/store.bash"
make_site 2
leave_store
rank 0 'head -c 4M /dev/urandom >history'
kill_nodes $N0
slow_link $N1 8mbit
elsewhere=(unshare --pid --fork --mount-proc)
! control || elsewhere=()
"${elsewhere[@]}" "${AS[@]}" "$FERRY" stop 2>>"$ERR" || fail "stop has failed: $(tail -1 "$ERR")"
[[ $(at_home) == "day 18" ]] || fail "stop exited 0 with \"$(at_home)\" at home"
ok
