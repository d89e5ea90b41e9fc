# On a tmpfs, a helper of the rank's keeps a file mapped, changes it without setting its times, and ends. The rank then writes its marker.
# Rule (MUST MOVE): when the script finds the marker, it finds that change.
. "$CASES/files.bash"
make_site 2
for node in $N0 $N1; do inside $node mount -t tmpfs -o uid=$OWNER,mode=755 disk "$DISK"; done
on $N0 'mkdir run'
start_job -n 1 --spares 1 --rejoin manual
rank 0 true
drain_first_node
rank 0 "echo 'step 0' >state; /usr/bin/python3 -c '
import mmap, os, time
with open(\"state\", \"r+b\") as file:
    state = mmap.mmap(file.fileno(), 0)
state[5] = ord(\"1\")
while not os.path.exists(\"$SHARED/go\"):
    time.sleep(0.05)
state[5] = ord(\"2\")
os.execlp(\"touch\", \"touch\", \"done\")' >/dev/null 2>&1 &"
comes_true 40 'grep -qx "step 1" state' || fail "the first step does not arrive"
touch "$SHARED/go"
comes_true 40 'test -e done' || fail "the marker does not arrive"
seen=$(at_home 'cat state')
end_job
[[ "$JOB_STATUS $seen" == "0 step 2" ]] || fail "status $JOB_STATUS, and behind the marker the script has read \"$seen\""
ok
