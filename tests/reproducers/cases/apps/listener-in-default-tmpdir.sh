# MUST MOVE: a job without a TMPDIR listens on a Unix socket in a private temporary directory.
cat >job.py <<'END'
import os, socket, tempfile, time
with tempfile.TemporaryDirectory() as directory:
    server = socket.create_server(directory + "/socket", family=socket.AF_UNIX)
    open("ready", "w").close()
    while not os.path.exists("stop"): time.sleep(0.05)
    socket.socket(socket.AF_UNIX).connect(directory + "/socket")
print("done")
END
unset TMPDIR
start -n 2 /usr/bin/python3 job.py
sleep 1
drain 1
finish
must_move done done
