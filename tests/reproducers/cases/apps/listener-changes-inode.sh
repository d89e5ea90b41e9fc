# MUST NOT HARM: a rank listens in a private temporary directory. At its end it removes the socket only if that still has
# its inode number, as asyncio of Python 3.13 does, and then the directory.
cat >job.py <<'END'
import os, socket, tempfile, time
directory = tempfile.mkdtemp()
path = directory + "/socket"
server = socket.create_server(path, family=socket.AF_UNIX)
inode = os.stat(path).st_ino
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
if os.stat(path).st_ino == inode: os.unlink(path)
os.rmdir(directory)
print("done")
END
start -n 1 /usr/bin/python3 job.py
drain 0 --method "${METHOD:-auto}"
finish
must_not_harm done
