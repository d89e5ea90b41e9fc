# MUST MOVE: under Hydra's rules, a rank has only a command in the background left, with both outputs redirected. That outlasts the drain by 7 s.
# Rule: the job waits for it on the new node too.
NODES=(--local 2 --spares 1)
start --emulate hydra -n 1 sh -c '(touch ready; until [ -e stop ]; do sleep 0.05; done; sleep 7; echo 42 >result) >/dev/null 2>&1 & echo begun'
drain 0
finish
[[ -e result ]] || fail "the command was killed, and the job ended with $JOB_STATUS"
must_move begun
