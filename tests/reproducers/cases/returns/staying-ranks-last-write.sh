# As staying-rank-meets-its-duplicate, but the rank that stays writes after its agent's last sign of life, as a prolog would.
# Rule (limits.md): that is a tie. The later version keeps the name, the other is kept beside it, and `ferry recover` exits 1. In a control run the rank does not write again.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
HOSTS=$N0:2,$N1:2 start_job -n 2 --spares 1 --independent-ranks --rejoin manual
write() { rank "$1" "echo 'day $2' >draft.$1; mv draft.$1 restart.$1; sync -f ."; }
for each in 0 1; do write $each 9; done
agent=$(ferry status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')
ferry move 0 --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
await 10 has_record
await 30 on $N0 'test -s .ferry-store-seal-*' || fail "set-up: there is no seal"
kill -STOP "$agent"
await 10 on $N0 'touch later; test later -nt .ferry-store-seal-*'
expected="1 day 18 day 9"
if control; then expected="0 day 9"; else write 1 18; fi
kill_job
recover
found="$RECOVER_STATUS $(on $N0 'cat run/restart.1*' | xargs)"
[[ $found == "$expected" ]] || fail "the status and the versions are $found: $SAID"
ok
