# A first node is silent at the job's end, and the spare has no room for a second copy of a large result. The user writes under its name and a small one's on the spare, and runs `ferry recover` when the node is back.
# Rule (store-records.md): no name leads to output in a store that stays, so the job ends with 125. Both results come home, and neither write is taken for the job's. In a control run the large result is small, and the job ends with 0.
. "$CASES/overwritten.bash"
size=30M status=125
! control || size=1M status=0
rank 0 "echo 'day 9' >restart; yes first | head -c $size >large"
end_beside_silent_node
((JOB_STATUS == status)) || fail "the job ended with $JOB_STATUS: $(complaint)"
control || grep -q 'a copy of run/large needs' "$ERR" || fail "the file is not named: $(complaint)"
[[ -z $(on $N1 'find . -path "./.ferry-store-*" -prune -o -type f -links +1 -print') ]] || fail "a name on the spare leads into the store"
on $N1 'mkdir -p run; echo second >run/large; echo second >run/restart'
connect $N0
recover && [[ $(on $N0 'cat run/restart') == "day 9" ]] || fail "recover exited $RECOVER_STATUS with \"$(on $N0 'cat run/restart')\" at home: $SAID"
on $N0 "yes first | head -c $size | cmp - run/large" || fail "the large result is not at home: $SAID"
ok
