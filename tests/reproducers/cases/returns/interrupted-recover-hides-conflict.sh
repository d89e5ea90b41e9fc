# A killed job's restart file is staged again at home, so the two versions clash. `ferry recover` gets SIGTERM while the files travel, and is repeated.
# Rule (files-go-home.md): ferry says that the name is not the job's version, and does not exit 0. In a control run recover is not interrupted.
. "$CASES/store.bash"
make_site 2
leave_store
rank 0 'head -c 4M /dev/urandom >history; sync -f .'
kill_job
on $N0 'echo "day 00" >run/restart'
if ! control; then
  slow_link $N1 8mbit
  "${AS[@]}" "$FERRY" recover >"$SCRATCH/first.log" 2>&1 &
  await 30 is_staging $N0 || fail "set-up: the return does not begin"
  kill -TERM $! && wait $!
  grep -q 'both are kept' "$SCRATCH/first.log" && ok
  await 60 on $N1 '! ls -d .ferry-store-* >/dev/null'
  await 20 is_idle $N1
fi
recover && [[ $(at_home) != "day 18" ]] && fail "recover exited 0 with \"$(at_home)\" at home, and no command has named the clash: $SAID"
ok
