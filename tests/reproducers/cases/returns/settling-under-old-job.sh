# A job of ferry 0.2.0 works on N1 while ferry is upgraded. A new job is drained onto N1, its first node is switched off, and it ends.
# Rule (store-records.md): its files take no name that a running job uses. In a control run both releases are this one.
. "$CASES/upgrade.bash"
make_site 2
on $N1 'mkdir run; echo "input of the old job" >run/restart'
mkdir "$TOP/old"
HOSTS=$N1 ORDERS=$TOP/old start_job --job old -n 1
old=$JOB
ORDERS=$TOP/old rank 0 'cat restart >/dev/null'
upgrade
on $N0 'mkdir run'
start_job --job new -n 1 --spares 1 --rejoin manual
rank 0 true
must_drain --job new $N0
rank 0 'echo "day 18" >restart'
switch_off $N0
end_job
JOB=$old ORDERS=$TOP/old rank 0 "cat restart >$TOP/seen"
[[ $(<seen) == "input of the old job" ]] || fail "the new job ended with $JOB_STATUS, and the old one now reads \"$(<seen)\" from its input"
ok
