# NO DRAIN: as relay-after-launch, but the other user's relay sends a link's hello and made-up frames, and closes its socket at once.
# The frames are those of an earlier run of the program, with a changed text. Rule: the link is refused, and no rank gets that text.
# In a control run the relay keeps its socket open.
. "$CASES/others.bash"
build message.c
chmod 777 $PUBLIC
make_key key
cat >/mnt/relay.py <<'END'
import os, re, socket, sys, threading, time
mode, here, there = sys.argv[1:]
tape = "/mnt/public/" + here
def pump(source, sink, log=None):
    try:
        while data := source.recv(1 << 16):
            if log: log.write(data)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError: pass
def serve(caller):
    is_link = caller.recv(2, socket.MSG_PEEK | socket.MSG_WAITALL) not in (b"\x16\x03", b"")
    hello = caller.recv(128, socket.MSG_WAITALL) if is_link else b""
    agent = socket.create_connection((there, 7600))
    if is_link and mode != "record" and not any(hello[80:96]):  # a hello with a tie is passed on, and so is its refusal
        frames = open(tape, "rb").read() if os.path.exists(tape) else b""
        frames, at = bytearray(frames[:frames.find(b"1000 m") + 7]), 0
        while at + 32 <= len(frames):  # the frames acknowledge nothing
            frames[at + 28:at + 32] = bytes(4)
            at += 32 + (int.from_bytes(frames[at + 2:at + 8], "little") if frames[at] == 0 else 0)
        job = int(re.search("@ferry-claim-([0-9a-f]+)", open("/proc/net/unix").read())[1], 16)
        if old := re.search(rb"(\d+)-\d-key", frames):  # MPI_Init's keys have the job's number
            frames = frames.replace(old[1], b"%d" % (job & 0x7fff7fff))
        agent.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)  # so it all leaves with the close
        agent.sendall(hello + frames.replace(b"depth is 1000", b"depth is 6666"))
        if mode == "close": agent.close()
        return time.sleep(100)
    agent.sendall(hello)
    threading.Thread(target=pump, args=(agent, caller), daemon=True).start()
    pump(caller, agent, open(tape, "ab", 0) if is_link and mode == "record" else None)
server = socket.create_server((here, 7600))
while True: threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()
END
relay() { "${@:3}" /usr/bin/python3 /mnt/relay.py $2 127.0.1.1$1 127.0.2.1$1 & forwarders[$1]=$!; await 10 listens 127.0.1.1$1:7600 || fail "set-up: no relay"; }
for i in 0 1; do
  "$FERRY" agent --key key --listen 127.0.2.1$i:7600 --name 127.0.1.1$i &
  await 10 listens 127.0.2.1$i:7600 || fail "set-up: node $i does not listen"
  relay $i record
done
NODES=(--launcher none --key key --host 127.0.1.10,127.0.1.11 --node-timeout 8)
start -n 2 ./program
sleep 1; cp -r $PUBLIC /mnt/tapes
finish
cp /mnt/tapes/* $PUBLIC; rm ready stop; sleep 2
start -n 2 sh -c 'touch ready; until [ -e go ]; do sleep 0.1; done; exec ./program'
mode=close; control && mode=keep
for i in 0 1; do kill ${forwarders[i]}; wait ${forwarders[i]}; relay $i $mode "${STRANGER[@]}"; done
touch go
is_refused() { grep -q "process of user" "$ERR" || grep -qrs "caller has hung up" "$FERRY_HOME/logs"; }
await 30 eval 'grep -q 6666 "$OUT" || is_refused' || fail "the relay's link was not refused: $(complaint)"
grep -q 6666 "$OUT" && fail "$(grep 6666 "$OUT"); ferry said: $(complaint)"
ok
