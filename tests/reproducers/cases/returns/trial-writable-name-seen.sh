# Another user makes a file that all may write on the rank's present node. The rank must see it.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 1777 ."; done
on $N0 'mkdir run'
start_job -n 1 --spares 1
rank 0 true
must_drain $N0
inside $N1 sh -ec "cd '$DISK'; (umask 0; echo theirs >out); echo 1 >mark"
await 20 try_rank 0 'test -e ../mark' || fail "set-up: no mark"
[[ -n ${WRITES:-} ]] || { try_rank 0 'test -e ../out' || fail "the rank does not see it"; ok; }
try_rank 0 'echo mine >../out'
end_job
found=$(on $N0 'cat out')
[[ $JOB_STATUS$found == 0mine ]] || fail "status $JOB_STATUS, at home '$found', on the spare '$(inside $N1 cat "$DISK/out")'"
ok
