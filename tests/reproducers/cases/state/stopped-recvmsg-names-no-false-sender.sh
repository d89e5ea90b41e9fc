# MUST MOVE: a rank moves within a recvmsg with MSG_WAITALL, whose other bytes never come. It sets SO_PASSCRED after the move.
# Rule: any credentials that the call gives are the sender's.
cat >job.py <<'END'
import concurrent.futures, os, select, socket, struct, time
ours, theirs = socket.socketpair()
theirs.send(b"half")
call = concurrent.futures.ThreadPoolExecutor().submit(ours.recvmsg, 8, 100, socket.MSG_WAITALL)
while select.select([ours], [], [], 0)[0]: time.sleep(0.05)
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
ours.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
theirs.close()
data, controls, *_ = call.result()
print(data.decode(), all(struct.unpack("iII", ids)[0] == os.getpid() for *_, ids in controls))
END
start -n 1 /usr/bin/python3 job.py
drain 0
finish
must_move "half True"
