# NO DRAIN: root forwards the agents' listed addresses, and goes on doing so. After the launch another user opens
# loopback connections between two processes of their own, which have nothing to do with ferry.
# Rule: the job's output is undisturbed. In a control run the other user opens none. COUNT sets their number.
. "$CASES/others.bash"
build message.c
make_key key
sed 's/6666/1000/' "$CASES/relay-on-second-network.py" >/mnt/forward.py
for i in 0 1; do
  "$FERRY" agent --key key --listen 127.0.2.1$i:7600 --name 127.0.1.1$i &
  await 10 listens 127.0.2.1$i:7600 || fail "set-up: node $i does not listen"
  /usr/bin/python3 /mnt/forward.py 127.0.1.1$i 127.0.2.1$i 7600 &
  await 10 listens 127.0.1.1$i:7600 || fail "set-up: no forwarder"
done
NODES=(--launcher none --key key --host 127.0.1.10,127.0.1.11 --node-timeout 30)
start -n 2 sh -c 'touch ready; until [ -e go ]; do sleep 0.1; done; exec ./program'
cat >/mnt/own.py <<'END'
import os, socket, sys, time
server = socket.create_server(("127.0.0.1", 5432))
left = int(sys.argv[1])
while left > 0:  # 400 for each process, which any ulimit allows
    count, left = min(left, 400), left - 400
    kept = [(socket.create_connection(("127.0.0.1", 5432)), server.accept()) for _ in range(count)]
    if os.fork() == 0: time.sleep(200)
    del kept
print("done", flush=True)
END
if ! control; then
  "${STRANGER[@]}" /usr/bin/python3 /mnt/own.py "${COUNT:-14000}" >own.txt &
  await 60 grep -q done own.txt || fail "set-up: the other user's connections"
fi
touch go
finish
must_be_right "rank "{0,1}" hears: the depth is 1000 m"
