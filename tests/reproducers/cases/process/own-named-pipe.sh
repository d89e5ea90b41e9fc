# MUST MOVE: a rank's wrapper writes through a named pipe to a command of its own, and keeps tokens in one that it has removed. Data waits in both.
# Rule: two drains succeed with no option, and all that was written is read once. With SHARED=1 all nodes see the same directory.
build quiet.c
. "$CASES/own_disks.bash"
one_rank_job_in() { start -n 1 bash -ec "top=\$PWD; cd $1; $2"; }
one_rank_job_in "$([[ -n ${SHARED:-} ]] && echo . || echo disk)" 'mkfifo pipe tokens
  exec 4<>tokens; rm tokens; echo token >&4
  { until [ -e $top/stop ]; do sleep 0.05; done; cksum; } <pipe &
  exec 3>pipe; seq 50000 >&3 & writer=$!
  (cd $top; ./program); wait $writer
  seq 50001 50010 >pipe; exec 3>&-; wait; head -1 <&4; rm pipe'
drain 0
drain 0
finish
must_move "$(seq 50010 | cksum)" token
