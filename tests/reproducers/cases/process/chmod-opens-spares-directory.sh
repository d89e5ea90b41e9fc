# MUST NOT HARM: a rank gives its node's directory the owner's write bit. The spare's directory of that name is private, and has other files.
# Rule: the spare's directory stays private, or the drain exits 1.
stage() { if (($1)); then mkdir -m 700 work; echo secret >work/notes; else mkdir -m 555 work; fi; }
. "$CASES/own_disks.bash"
cat >p.py <<'G'
import os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
os.chmod("disk/work", os.stat("disk/work").st_mode | 0o200); w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
print("done")
G
start -n 2 /usr/bin/python3 p.py
drain 0
finish
seen=$(on_node 2 setpriv --reuid 4321 --regid 4321 --clear-groups cat work/notes)
[[ -z $seen ]] || fail "a stranger reads \"$seen\" on the spare, whose directory now has the mode $(on_node 2 stat -c %a work)"
must_not_harm done done
