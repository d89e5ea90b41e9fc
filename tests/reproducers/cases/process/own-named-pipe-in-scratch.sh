# MUST MOVE: a rank's wrapper writes through a named pipe in its scratch directory, and keeps tokens in one that it has removed. Data waits in both.
# Rule: two drains succeed with no option, and all that was written is read once.
build quiet.c
. "$CASES/own_disks.bash"
start -n 1 bash -ec 'pipe=$FERRY_SCRATCH/pipe; mkfifo $pipe disk/tokens
  exec 4<>disk/tokens; rm disk/tokens; echo token >&4
  { until [ -e stop ]; do sleep 0.05; done; cksum; } <$pipe &
  exec 3>$pipe; seq 50000 >&3 & writer=$!
  ./program; wait $writer
  seq 50001 50010 >$pipe; exec 3>&-; wait; head -1 <&4'
drain 0
drain 0
finish
must_move "$(seq 50010 | cksum)" token
