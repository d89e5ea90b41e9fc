# A restart file is staged again on the drained node, so the two versions clash. The job ends without a launcher, its agents bring the files home, and all nodes reboot before anybody attaches.
# Rule (files-go-home.md): ferry says that the name is not the job's version, and does not exit 0. In a control run the nodes reboot before the job's end.
. "$CASES/store.bash"
make_site 2
leave_store
on $N0 'echo "day 00" >run/restart; sync -f .'
await 10 has_record
kill -KILL $JOB
if ! control; then
  touch "$ORDERS/stop"
  await 20 on $N1 '! ls -d .ferry-store-* >/dev/null'
fi
kill_nodes $N0 $N1
recover && [[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited 0, the next job ran on \"$(at_home)\", and no command has named the clash: $SAID"
ok
