# MUST NOT HARM: a rank and a process outside the job, on one node, append to one file of a file server in turns.
# Rule: the job ends with 0, and no line is lost. The drain may succeed or exit 1.
need bindfs
build quiet.c
mkdir server served
cat >append.py <<'END'
import os, sys, time
name, cue, *between = sys.argv[1:]
log = os.open("served/log", os.O_WRONLY | os.O_CREAT)
def append(word):
    os.pwrite(log, f"{name} {word}\n".encode(), os.lseek(log, 0, os.SEEK_END))
    open(f"{name}-{word}", "w").close()
append("begins")
os.system(" ".join(between))
while not os.path.exists(cue):
    time.sleep(0.05)
append("ends")
END
set_up_node() { bindfs -o attr_timeout=600 server served; (($1 != 0)) || { /usr/bin/python3 append.py outsider rank-ends & }; }
start_own_nodes
await 30 test -e outsider-begins || fail "set-up: the outsider has not written"
start -n 1 /usr/bin/python3 append.py rank stop ./program
drain 0
finish
await 30 test -e outsider-ends || fail "set-up: the outsider has not ended"
cat server/log >>"$OUT"
must_not_harm {rank,outsider}" "{begins,ends}
