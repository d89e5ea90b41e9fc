# MUST MOVE: the model was the rank's first process, and has ended. Its filter and a command in the background run on, and move twice.
# Rule: the drains succeed, and the job ends with 0 and the undisturbed output.
build quiet.c
NODES=(--local 4 --spares 2)
cat >wrapper <<'END'
#!/bin/bash
await_go() { until [[ -e go ]]; do sleep 0.1; done; }
(while kill -0 $$ 2>/dev/null; do sleep 0.1; done; touch "ended.$FERRY_RANK"; await_go; echo late) &
exec > >(await_go; wc -l)
seq 1000
exec ./program
END
chmod +x wrapper
start -n 2 ./wrapper
touch stop
await 30 test -e ended.1 || fail "the command in the background has not outlived the model"
drain 1 --timeout 30
drain 1 --timeout 30
touch go
finish
must_move 1000 1000 late late
