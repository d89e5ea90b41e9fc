# The model replaces its checkpoint directory of 200 files by a rename. For seconds the first node has files of two checkpoints under that name.
# Rule (early-copies.md): a round stages all that has changed before any file gets its name, and a new directory appears whole. In a control run there are 100 files.
# Cause: judge_directory (early_copies.cpp) lets the earlier copy stand for the new directory, and begin_unit (early_drafts.cpp) names its files 128 at a time.
# SECONDS: 300
. "$CASES/files.bash"
DISK_SIZE=512M make_site 2
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain $N0
slow_link $N1 40mbit
control && count=100 || count=200
checkpoint() { echo "mkdir draft; for part in \$(seq $count); do { echo day $1; head -c 200K /dev/urandom; } >draft/\$part; done; rm -rf restart; mv draft restart"; }
days() { at_home 'head -qn1 restart/* | sort | uniq -c' 2>/dev/null | xargs; }
has_day() { [[ $(days) == "$count day $1" ]]; }
rank 0 "$(checkpoint 9)"
await 60 has_day 9 || fail "set-up: no early copy"
rank 0 "$(checkpoint 18)"
is_mixed_or_over() { first=$(days); sleep 1; [[ $first == *9*18 || $first == *18*9 ]] && [[ $(days) == "$first" ]] && mixed=$first || has_day 18; }
await 60 is_mixed_or_over || fail "the second checkpoint does not come"
end_job
[[ -z ${mixed:-} ]] || fail "for over a second, restart on the first node has these files: $mixed"
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(said)"
ok
