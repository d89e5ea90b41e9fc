# While one node is cut off, the launcher passes on SIGUSR1 and dies. `ferry attach` on that node passes on SIGUSR2, and the cut ends.
# Rule (ferry-run(1)): each signal reaches each rank once. A control run has no cut.
. "$CASES/control.inc"
build
make_key
make_hosts 2
for i in 0 1; do start_agent_on $i; done
NODES=(--launcher none --key "$SCRATCH/key" --host 10.9.0.10,10.9.0.11)
start -n 2 ./program
sleep 2
control || unplug 1
kill -USR1 $JOB
sleep 2
kill -KILL $JOB
sleep 8
nsenter --net=/run/netns/node1 "$FERRY" attach >>"$OUT" 2>>"$ERR" </dev/null &
JOB=$!
sleep 20
kill -USR2 $JOB
sleep 2
plug_in 1
sleep 20
finish
must_be_right "rank "{0,1}" got 1 SIGUSR1 and 1 SIGUSR2"
