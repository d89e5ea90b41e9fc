# A node is drained, and a second job then leaves it too, with a deadline. Both end, and the second one's copy is dropped.
# Rule (seals.md): each drain leaves a seal, and a kept copy a receipt. No mark travels or comes home, and none stays.
. "$CASES/store.bash"
make_site 2
marks() { on $N0 'ls -A' | sed -n 's/^\.ferry-store-\([a-z]*\)-.*/\1/p' | xargs; }
must_have() { [[ $(marks) == "$1" ]] || fail "$2, the first node has the marks [$(marks)]"; }
"${AS[@]}" mkdir other
on $N0 'mkdir run; echo "day 0" >run/restart'
start_job --job model -n 1 --spares 1 --rejoin manual
model=$JOB
rank 0 true
must_drain --job model $N0
must_have seal "after the drain"
ORDERS=$TOP/other start_job --job other -n 1 --spares 1 --rejoin manual
ORDERS=$TOP/other rank 0 'echo 1 >output'
must_drain --job other $N0 --deadline 120
[[ -z $(inside $N1 find "$DISK" -name '.ferry-store-seal-*') ]] || fail "a seal has travelled"
ORDERS=$TOP/other end_job
must_have "receipt seal" "beside a kept copy"
rank() { JOB=$model try_rank "$@" || fail "set-up: the first job has ended"; }
rank 0 'echo "day 18" >restart'
JOB=$model end_job
((JOB_STATUS == 0)) || fail "the job ended with $JOB_STATUS: $(complaint)"
must_have receipt "after the return"
recover --drop-copies
must_have "" "after --drop-copies"
[[ $(on $N0 'ls -A') == run && $(at_home) == "day 18" ]] || fail "the first node has $(on $N0 'find .')"
ok
