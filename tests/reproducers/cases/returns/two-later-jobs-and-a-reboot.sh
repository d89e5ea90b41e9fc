# A long job carries another model's restart file away from its node. Two runs of that model then begin there in turn, are drained, and bring newer ones home. The node has rebooted with its disk intact.
# Rule: MUST NOT HARM; the long job ends with 0, and no outdated version is called its own. A control run has only one such run.
AS_USER=0
. "$CASES/site.bash"
make_site 2
declare -A launchers
in_job() { JOB=${launchers[$1]} ORDERS=$TOP/$1 "${@:2}"; }
begin() {
  mkdir "$TOP/$1"
  WORK=$DISK/$2 ORDERS=$TOP/$1 start_job --job $1 -n 1 --spares 1 --rejoin manual
  launchers[$1]=$JOB
  in_job $1 rank 0 true
}
on $N0 'mkdir long short'
begin long long
begin run9 short
in_job run9 rank 0 'echo "day 0" >restart; sync -f .'
must_drain --job long $N0 --stay-on
for day in 9 $(control || echo 18); do
  ((day == 9)) || begin run$day short
  must_drain --job run$day $N0 --stay-on
  ((day != 9)) || { lose_power $N0; connect $N0; }
  in_job run$day rank 0 "echo 'day $day' >draft; mv draft restart; sync -f ."
  in_job run$day end_job
  ((JOB_STATUS == 0)) || fail "set-up: run $day ended with $JOB_STATUS: $(tail -1 "$ERR")"
done
in_job long end_job
((JOB_STATUS == 0)) || fail "the long job ended with $JOB_STATUS: $(grep -m1 'both are kept' "$ERR")"
[[ $(on $N0 'cat short/restart*') == "day $day" ]] || fail "the node has $(on $N0 'grep -r . .')"
ok
