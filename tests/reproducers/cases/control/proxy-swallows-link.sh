# NO DRAIN: the nodes are behind a TCP proxy, which begins to acknowledge and drop the bytes of an open link. New links would work.
# Rule: within five node timeouts the job ends, with its undisturbed output or with 125. In a control run the proxy drops nothing.
. "$CASES/control.inc"
build idle.c
make_key
for i in 0 1; do
  "$FERRY" agent --key "$SCRATCH/key" --listen 127.0.2.1$i:7600 --name 127.0.1.1$i &
  /usr/bin/python3 "$CASES/$NAME.py" 127.0.1.1$i 127.0.2.1$i 7600 &
  await 10 listens 127.0.2.1$i:7600 && await 10 listens 127.0.1.1$i:7600 || fail "set-up: node $i does not listen"
done
NODES=(--launcher none --key "$SCRATCH/key" --host 127.0.1.10,127.0.1.11)
start -n 2 --node-timeout 5 ./program
control || { touch swallow; await 30 test -e swallowed || fail "set-up: the proxy carries no link"; }
touch stop
await 25 is_over $JOB || fail "the job hangs, and ferry says nothing"
finish
((JOB_STATUS == 125)) && ! control && ok
must_be_right "${BOTH[@]}"
