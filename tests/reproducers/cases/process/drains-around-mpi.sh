# MUST MOVE: rank 1 moves while rank 0 waits for it in MPI_Init, again while the model runs, and again after the model has ended.
# Rule: the drains succeed, and the job ends with 0 and the undisturbed output.
build quiet.c
NODES=(--local 5 --spares 3)
cat >wrapper <<'END'
#!/bin/bash -e
await_file() { until [[ -e $1 ]]; do sleep 0.1; done; }
((FERRY_RANK == 0)) || { touch ready; await_file staged; }
./program
touch "ended.$FERRY_RANK"
await_file packed
echo ran
END
chmod +x wrapper
start -n 2 ./wrapper
rm ready
drain 1 --timeout 30
touch staged
await 30 test -e ready || fail "the model has not started after the move: $(complaint)"
drain 1 --timeout 30
touch stop
await 30 test -e ended.1 || fail "the model has not ended: $(complaint)"
drain 1 --timeout 30
touch packed
finish
must_move ran ran
