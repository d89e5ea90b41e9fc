# MUST NOT HARM: as root-stores-to-system-tmpfs, but the file is still mapped during the drain, so no close is reported.
# Rule: the job reads what it has stored.
INPUT=0
. "$CASES/system_disks.bash"
cat >keep.py <<'PROGRAM'
import mmap, os, time
with open("/var/mail/app/input", "r+") as file:
    mapping = mmap.mmap(file.fileno(), 1)
mapping[0] += 1
open("stored", "w").close()
while not os.path.exists("stop"):
    time.sleep(0.05)
print(chr(mapping[0]), open("/var/mail/app/input").read())
PROGRAM
in_rank 'python3 keep.py &'
await 30 test -e stored || fail "set-up: nothing was stored"
drain 0
finish
must_not_harm "1 1"
