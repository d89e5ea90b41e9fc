# A job of ferry 0.2.0 ends with 0 while its drained first node is off, so its files get their names on the spare. ferry is upgraded, and the next job starts on that spare.
# Rule (files-go-home.md): it runs, on the newest files. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 2
leave_store
switch_off $N0
end_job
((JOB_STATUS == 0)) && [[ $(on $N1 'cat run/restart') == "day 18" ]] || fail "set-up: the job ended with $JOB_STATUS: $(tail -1 "$ERR")"
upgrade
next() { seen=$(ferry run --launcher ssh --ssh "$SCRATCH/ssh" --host $N1 -n 1 cat "$DISK/run/restart" 2>>"$ERR"); }
next && [[ $seen == "day 18" ]] && ok
recover
next
fail "the next job was refused; after a recover with $RECOVER_STATUS it exits $?: $(grep outdated "$ERR" | tail -1)"
