# MUST MOVE: a rank has a connection to its own socket in `$FERRY_SCRATCH`. Its root lacks CAP_SYS_CHROOT, as in some containers.
LAUNCH_UNDER=(setpriv --bounding-set -sys_chroot)
cat >job.py <<'END'
import os, socket, time
p=os.environ["FERRY_SCRATCH"]+"/s"
server = socket.create_server(p, family=socket.AF_UNIX)
def connect():
    client = socket.socket(socket.AF_UNIX)
    client.connect(p)
    return client, server.accept()[0]
all = [connect()]
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
for c,a in all: c.send(b"x"); assert a.recv(1)==b"x"; assert c.getpeername()==p
print("done")
END
start -n 1 /usr/bin/python3 job.py
drain 0
finish
must_move done
