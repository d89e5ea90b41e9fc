# MUST MOVE: a rank has a soft limit of 3 s of CPU time. After the drain its script lifts that with prlimit(1).
# Rule: no SIGXCPU comes.
start -n 2 bash -c 'ulimit -St 3; touch ready; until [ -e stop ]; do sleep 0.1; done
  prlimit --pid $$ --cpu=unlimited
  until read -a stat </proc/$$/stat && ((stat[13] + stat[14] > 400)); do :; done; echo done'
sleep 0.5
drain 1
finish
must_move done done
