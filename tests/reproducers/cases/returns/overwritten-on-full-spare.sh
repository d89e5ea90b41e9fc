# A first node is silent at the job's end, and the spare has no room for a second copy of a large result. The user overwrites that and a small one on the spare, and runs `ferry recover` when the node is back.
# Rule: the job ends with 0, the small result comes home, and the user's write is not taken for the job's: recover names the file and exits 1. In a control run nothing is overwritten.
. "$CASES/overwritten.bash"
rank 0 'echo "day 9" >restart; yes first | head -c 30M >large'
end_beside_silent_node
((JOB_STATUS == 0)) && on $N1 'test -s run/large' || fail "the job ended with $JOB_STATUS: $(complaint)"
control || on $N1 'echo second >run/large; echo second >run/restart'
connect $N0
recover
[[ $(on $N0 'cat run/restart') == "day 9" ]] || fail "recover exited $RECOVER_STATUS with \"$(on $N0 'cat run/restart')\" at home: $SAID"
! on $N0 'grep -qx second run/large' || fail "the later write has gone home: $SAID"
control || [[ $RECOVER_STATUS == 1 && $SAID == *run/large*overwritten* ]] || fail "recover exited $RECOVER_STATUS: $SAID"
ok
