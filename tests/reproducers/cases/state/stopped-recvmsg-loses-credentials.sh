# MUST NOT HARM: a recvmsg with MSG_WAITALL and SO_PASSCRED has half of its bytes when the node is drained. The sender then closes.
# Rule: the drain is refused for that call, which gives the credentials of the sender.
cat >job.py <<'END'
import os, select, socket, struct, threading, time
sender, receiver = socket.socketpair()
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
sender.send(b"half")
def close_later():
    while select.select([receiver], [], [], 0)[0]: time.sleep(0.05)
    open("ready", "w").close()
    while not os.path.exists("stop"): time.sleep(0.05)
    sender.close()
threading.Thread(target=close_later).start()
data, controls, _, _ = receiver.recvmsg(8, 100, socket.MSG_WAITALL)
ids = struct.unpack("iII", controls[0][2])
print(data.decode(), "from", "itself" if ids == (os.getpid(), os.getuid(), os.getgid()) else ids)
END
start -n 1 /usr/bin/python3 job.py
drain 0 --method "${METHOD:-auto}" --timeout 15
finish
control || grep -q "would lose its credentials" "$DRAINS" || fail "no refusal names the call: $(head -1 "$DRAINS")"
must_not_harm "half from itself"
