# A job's files have come home without a launcher, with a conflict in its log. The user takes the result, stages the first input for a new run, and runs `ferry recover`.
# Rule (store-records.md): a second delivery replaces, renames and removes nothing. A control run has no conflict.
. "$CASES/unheard.bash"
end_unheard 'echo "day 18" >restart'
on $N0 'cp run/restart result; echo "day 0" >run/restart'
recover || recover
[[ $(at_home) == "day 0" ]] || fail "recover has replaced the new \"day 0\" by \"$(at_home)\", and has spoken $(grep -c restart "$SCRATCH/recover.log") times of that file"
ok
