# NO DRAIN: root forwards the agents' listed addresses. After the launch another user takes those ports, relays, and changes a text.
# Rule: the job's output is undisturbed, or it stops with 125. In a control run root's forwarders stay.
. "$CASES/others.bash"
build message.c
make_key key
cp "$CASES/relay-on-second-network.py" /mnt/relay.py
sed 's/6666/1000/' /mnt/relay.py >/mnt/forward.py
relay() { "${@:3}" /usr/bin/python3 "$2" 127.0.1.1$1 127.0.2.1$1 7600 & await 10 listens 127.0.1.1$1:7600 || fail "set-up: no relay"; }
for i in 0 1; do
  "$FERRY" agent --key key --listen 127.0.2.1$i:7600 --name 127.0.1.1$i &
  await 10 listens 127.0.2.1$i:7600 || fail "set-up: node $i does not listen"
  relay $i /mnt/forward.py
  forwarders[i]=$!
done
NODES=(--launcher none --key key --host 127.0.1.10,127.0.1.11 --node-timeout 8)
start -n 2 sh -c 'touch ready; until [ -e go ]; do sleep 0.1; done; exec ./program'
control || for i in 0 1; do
  kill ${forwarders[i]}
  wait ${forwarders[i]}
  relay $i /mnt/relay.py "${STRANGER[@]}"
done
touch go
finish
((JOB_STATUS == 125)) && [[ ! -s $OUT ]] && ! control && ok
must_be_right "rank "{0,1}" hears: the depth is 1000 m"
