# On each node a daemon of root's appends to its log in a directory with the mode 777, beside an ordinary user's working directory. The drained node is switched off.
# Rule (local-files.md): the job never touches the log, so the spare keeps its own under its name. In a control run the daemon is silent during the job.
AS_USER=1
. "$CASES/site.bash"
make_site 2
for node in $N0 $N1; do inside $node sh -ec "cd '$DISK'; chown 0:0 .; chmod 777 .; echo $node >log; install -d -o $OWNER -g $OWNER run"; done
sleep 1
start_job -n 1 --spares 1
rank 0 "echo 'day 9' >result"
control || inside $N0 sh -c "echo fine >>'$DISK/log'"
must_drain $N0
switch_off $N0
rank 0 "cat result"
end_job
[[ $(on $N1 'stat -c %u log; cat log' | xargs) == "0 $N1" ]] ||
  fail "the spare's log now has the owner and the lines \"$(on $N1 'stat -c %u log; cat log' | xargs)\", beside $(on $N1 'echo log.*')"
must_not_harm "day 9"
