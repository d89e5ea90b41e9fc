# Two parted ranks of root's each give their own result to a user. They wrote it while they were together on a spare.
# Rule: the job ends with 0, and home has each result once. In a control run the ranks stay together.
AS_USER=0
. "$CASES/parted-results.bash"
for each in 0 1; do rank $each "chown 65533 result.$each"; done
end_job
names=$(on $N0 'cd run; echo *')
[[ $JOB_STATUS == 0 && $names == "result.0 result.1" ]] || fail "status $JOB_STATUS, and home has $names"
ok
