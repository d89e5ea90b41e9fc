# MUST MOVE: a moved rank writes restart.tmp and renames it. A cleaner on its new node later removes all *.tmp, of which the job has none.
# Rule: the job has lost nothing, so it ends with 0 and its files come home.
# Cause: add_later_decoys() has made a decoy for the draft, and is_taken() takes the rank's rename for the cleaner's work.
. "$CASES/files.bash"
make_site 2
on $N0 'mkdir run; echo 1 >run/restart'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 'echo 2 >restart.tmp; sleep 3; mv restart.tmp restart'
comes_true 20 'grep -q 2 restart'
for node in $N0 $N1; do inside $node find "$DISK" -type f -name '*.tmp' -print -delete >>"$SCRATCH/cleaner.log"; done
try_rank 0 'sleep 3; echo 3 >restart'
end_job
[[ "$JOB_STATUS $(at_home 'cat restart')" == "0 3" ]] || fail "status $JOB_STATUS, and the first node has restart $(at_home 'cat restart'): $(said)"
ok
