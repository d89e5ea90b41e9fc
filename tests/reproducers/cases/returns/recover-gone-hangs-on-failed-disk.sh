# The first node is up, and its disk is dead, or with HOW=full has no room. The job ends with 125, and the user gives the node up with `ferry recover --gone`.
# Rule (files-go-home.md): the files get their names on the spare, and recover exits 0. In a control run the node is switched off first.
. "$CASES/store.bash"
make_site 2
leave_store
case ${HOW:-dead} in
  dead) stop_disk $N0 ;;
  full) rank 0 'head -c 4M /dev/urandom >history'; on $N0 'cat /dev/zero >filler' ;;
esac
end_job
((JOB_STATUS == 125)) || fail "set-up: the job ended with $JOB_STATUS"
! control || switch_off $N0
timeout 40 "${AS[@]}" "$FERRY" recover --gone $N0 2>>"$ERR"
recovered=$?
((recovered != 124)) || fail "recover --gone has not ended after 40 s"
((recovered == 0)) && [[ $(on $N1 'cat run/restart') == "day 18" ]] || fail "recover exited $recovered: $(tail -1 "$ERR")"
ok
