# MUST NOT HARM: a rank listens in a private temporary directory that the destination sees too. The destination dies before the commit.
# Rule: the rank can remove its socket and then the directory. A control run moves nothing.
. "$HERE/cases/control/control.inc"
cat >job.py <<'END'
import os, socket, tempfile, time
directory = tempfile.mkdtemp()
server = socket.create_server(directory + "/socket", family=socket.AF_UNIX)
open("ready", "w").close()
while not os.path.exists("stop"): time.sleep(0.05)
os.unlink(directory + "/socket")
os.rmdir(directory)
print("done")
END
mkdir holds
export FERRY_HOLD_POINTS=$PWD/holds
start -n 1 /usr/bin/python3 job.py
await 10 node_is local2 spare
spare=$(node_field local2 pid)
touch holds/destination.commit
drain 0 --to local2 --method "${METHOD:-auto}" &
order=$!
control || await 30 test -e holds/destination.commit.held || fail "set-up: the move did not reach destination.commit"
kill_families "$spare"
wait $order
finish
must_not_harm done
