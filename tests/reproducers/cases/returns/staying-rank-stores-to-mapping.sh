# Two independent ranks of one node work in a mapped file each, as numpy.memmap does. One moves away, and the job ends soon after. Nothing fails.
# Rule (files-go-home.md): a file that only the first node has changed is left alone, and the job ends with 0. In a control run both ranks move.
. "$CASES/site.bash"
make_site 2
build
on $N0 'mkdir run'
HOSTS=$N0:2,$N1:2 start_job -n 2 --spares 1 --independent-ranks
await 30 test -e "$ORDERS/ready" || fail "set-up: the job did not get ready: $(complaint)"
ferry move 0 $(control && echo 1) --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
end_job
((JOB_STATUS == 0)) ||
  fail "the job ended with $JOB_STATUS, and \"$(on $N0 'head -qn1 run/*.ferry-*')\" is called its version: $(grep -m1 'both are kept' "$ERR")"
[[ $(on $N0 'head -qn1 run/field*' | xargs) == "the result the result" ]] || fail "the node has $(on $N0 'ls run')"
ok
