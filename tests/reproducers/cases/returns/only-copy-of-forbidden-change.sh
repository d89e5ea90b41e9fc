# While a user's job is away, root takes its directory on the first node, by mistake, so the result stays in the spare's copy. Root gives the directory back.
# The user runs `ferry recover`, and since that exits 0, `ferry recover --drop-copies`.
# Rule: recover exits 0 only when every copy has given its files their names, and the only copy is never removed. In a control run root does nothing.
AS_USER=1
. "$CASES/store.bash"
make_site 2
"${AS[@]}" test -x "$FERRY" || skip "the user nobody cannot run ferry"
inside $N0 install -d -g $OWNER -m 775 "$DISK/results"
leave_store
rank 0 'echo 42 >../results/result; sync -f .'
control || inside $N0 chgrp 0 "$DISK/results"
end_job
inside $N0 chgrp $OWNER "$DISK/results"
recover && first=$SAID && recover --drop-copies
on $N0 'test -s results/result' || inside $N1 grep -rqx 42 "$DISK" || fail "the job ended with $JOB_STATUS, both commands with 0, and the result is on no node; the first said: $first"
ok
