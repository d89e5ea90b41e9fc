# MUST NOT HARM: a rank rewrites a file on a file server, and moves to a node where another process has the old page mapped.
# Rule: the job ends with 0, and reads what it wrote. The drain may succeed or exit 1.
# The size and time stay, so that FUSE keeps its pages as NFS does beside a writer. UNMAPPED=1 leaves out the trigger.
need bindfs
build quiet.c
mkdir server served
echo old >server/record
touch -d @1 server/record
cat >outsider.py <<'END'
import mmap, os, signal
with open("served/record") as file:
    page = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
page.read()
if os.getenv("UNMAPPED"):
    page.close()
open("has-read", "w").close()
signal.pause()
END
set_up_node() { bindfs -o kernel_cache,attr_timeout=600 server served; (($1 != 2)) || { python3 outsider.py & }; }
start_own_nodes
await 30 test -e has-read || fail "set-up: the outsider has not read the file"
start -n 1 bash -c 'exec 3<>served/record; echo new >served/record; touch -d @1 served/record; ./program; cat <&3'
drain 0 --to 127.0.0.12
finish
must_not_harm new
