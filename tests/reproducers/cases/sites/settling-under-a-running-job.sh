# Job a has moved to a node on which job b runs, in a directory of the same name. a's first node is switched off, and a ends.
# Rule: b, which has never moved, still reads its own restart file. In a control run a's first node stays on.
. "$CASES/disks.bash"
make_site 3
on $N0 'mkdir run; echo "member a, day 0" >run/restart'
on $N1 'mkdir run; echo "member b, day 0" >run/restart'
install -d -o $OWNER orders-a orders-b
declare -A launchers
choose() { ORDERS=$TOP/orders-$1 JOB=${launchers[$1]:-}; }
choose b; HOSTS=$N1,$N2; start_job -n 1 --spares 1 --job b; launchers[b]=$JOB
rank 0 true
choose a; HOSTS=$N0,$N1; start_job -n 1 --spares 1 --job a; launchers[a]=$JOB
rank 0 true
must_drain $N0 --job a
control || switch_off $N0
rank 0 'echo "member a, day 9" >restart; sync restart'
must_end_well
choose b
rank 0 "cat restart >'$TOP/read'; echo 'member b, day 9' >restart"
must_end_well
connect $N0
recover
found="$(<read); $(on $N0 'cat run/restart')"
[[ $found == "member b, day 0; member a, day 9" ]] || fail "both jobs exit 0 and recover $RECOVER_STATUS, but b reads, and a's first node has: $found"
ok
