# Two parted ranks of root's each give their own result to a user. They wrote it while they were together on a spare.
# Rule: the job ends with 0, and both results are that user's at home. In a control run the ranks stay together.
AS_USER=0
. "$CASES/parted-results.bash"
for each in 0 1; do rank $each "chown 65533 result.$each"; done
end_job
modes=$(on $N0 'cd run; stat -c "%n %u" *' | xargs)
[[ $JOB_STATUS == 0 && $modes == "result.0 65533 result.1 65533" ]] || fail "status $JOB_STATUS, and home has $modes"
ok
