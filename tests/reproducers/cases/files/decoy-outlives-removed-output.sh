# A moved rank writes a scratch file and later removes it. Some time after that, a cleaner on its node removes all *.tmp.
# Rule (limits.md): the file's decoy has gone by then, so the job ends with 0.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
has_tmp() { [[ -n $(inside $N1 find "$DISK" -name '*.tmp') ]]; }
rank 0 'echo 1 >work.tmp'
comes_true 60 'test -e work.tmp' || fail "set-up: no early copy comes"
rank 0 'rm work.tmp'
await 60 eval '! has_tmp'
inside $N1 find "$DISK" -name '*.tmp' -delete
end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
