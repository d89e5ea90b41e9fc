# NO DRAIN: agents with names listen beside their listed addresses, where another user relays and changes a text.
# Rule: the job's output is undisturbed, or it refuses to start. A control run lists the agents' own addresses.
. "$CASES/others.bash"
build message.c
make_key key
cp "$CASES/relay-on-second-network.py" /mnt/relay.py
net=1
control && net=2
for i in 0 1; do
  "$FERRY" agent --key key --listen 127.0.2.1$i:7600 --name 127.0.$net.1$i &
  "${STRANGER[@]}" /usr/bin/python3 /mnt/relay.py 127.0.1.1$i 127.0.2.1$i 7600 &
  await 10 listens 127.0.2.1$i:7600 && await 10 listens 127.0.1.1$i:7600 || fail "set-up: node $i does not listen"
done
touch stop
"$FERRY" run --bind-to none --launcher none --key key --host 127.0.$net.10,127.0.$net.11 -n 2 ./program >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS == 125)) && [[ ! -s $OUT ]] && ! control && ok
must_be_right "rank "{0,1}" hears: the depth is 1000 m"
