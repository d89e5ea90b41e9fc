# Two jobs have been drained onto one spare, and are killed. Job a's copy is lost, and recover says: "if the copy is lost, say so with `ferry recover --gone SPARE`".
# The user does so. The spare is up, with job b's copy intact.
# Rule: recover exits 0 only if no first node that answers has an outdated file, and no job starts on one. In a control run the command also has --job a.
. "$CASES/store.bash"
make_site 3
on $N1 'mkdir run; echo "day 0" >run/restart'
HOSTS=$N1,$N2 start_job --job a -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N1
kill_job
inside $N2 sh -c "rm -rf '$DISK'/.ferry-store-*"
HOSTS=$N0,$N2 leave_store --job b
kill_job
recover --job a && fail "set-up: the loss is not noticed"
recover --gone $N2 $(control && echo --job a)
recover
[[ $(at_home) != "day 18" ]] && next_job_runs && fail "recover exited $RECOVER_STATUS, and the next job ran on \"$(at_home)\": $SAID"
ok
