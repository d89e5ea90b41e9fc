# Two independent ranks of one node write a restart file each. One moves away, the other stays and writes on. The job is killed once the seal has been renewed.
# Rule (files-go-home.md): a duplicate that its own rank has since rewritten is dropped, and is not called the job's version. In a control run both ranks move.
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run'
HOSTS=$N0:2,$N1:2 start_job -n 2 --spares 1 --independent-ranks --rejoin manual
write() { rank "$1" "echo 'day $2' >draft.$1; mv draft.$1 restart.$1; sync -f ."; }
for each in 0 1; do write $each 9; done
ferry move 0 $(control && echo 1) --to $N1 >>"$DRAINS" 2>&1 || fail "set-up: $(drain_complaint)"
for each in 0 1; do write $each 18; done
control || await 30 on $N0 'test .ferry-store-seal-* -nt run/restart.1' || fail "the seal is not renewed"
kill_job
recover || fail "recover exited $RECOVER_STATUS, and calls \"$(on $N0 'cat run/*.ferry-*')\" the job's version: $(grep 'both are kept' <<<"$SAID")"
[[ $(on $N0 'cat run/restart*' | xargs) == "day 18 day 18" ]] || fail "the node has $(on $N0 'grep -r . .')"
ok
