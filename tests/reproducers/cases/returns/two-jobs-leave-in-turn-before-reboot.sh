# Two jobs on one node write a restart file each. One is drained, the other replaces its file and is drained too, and the node reboots. The first to leave ends first.
# Rule: MUST NOT HARM; both jobs end with 0, and no outdated version is called the job's. In a control run the node does not reboot.
AS_USER=0
. "$CASES/site.bash"
make_site 2
declare -A launchers
in_job() { JOB=${launchers[$1]} ORDERS=$TOP/$1 "${@:2}"; }
for job in a b; do
  mkdir "$TOP/$job"
  on $N0 "mkdir $job"
  WORK=$DISK/$job ORDERS=$TOP/$job start_job --job $job -n 1 --spares 1 --rejoin manual
  launchers[$job]=$JOB
  in_job $job rank 0 true
done
for job in a b; do in_job $job rank 0 'echo "day 9" >restart; sync -f .'; done
must_drain --job a $N0 --stay-on
in_job b rank 0 'echo "day 10" >draft; mv draft restart; sync -f .'
must_drain --job b $N0
control || { lose_power $N0; connect $N0; }
for job in a b; do
  in_job $job rank 0 'echo "day 18" >draft; mv draft restart; sync -f .'
  in_job $job end_job
  ((JOB_STATUS == 0)) || fail "job $job ended with $JOB_STATUS: $(grep -m1 'both are kept' "$ERR")"
done
[[ $(on $N0 'cat */restart*' | xargs) == "day 18 day 18" ]] || fail "the node has $(on $N0 'grep -r . .')"
ok
