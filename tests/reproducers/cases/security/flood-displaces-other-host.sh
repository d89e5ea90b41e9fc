# NO DRAIN: an agent has `ulimit -n 256`. One host has begun its hello, and another then begins 200.
# Rule: the first host's call is kept. In a control run the other begins 10.
. "$HERE/cases/control/control.inc"
make_key
for host in 1 2 3; do ip address add 10.9.0.$host/32 dev lo; done
prlimit --nofile=256 "$FERRY" agent --listen 10.9.0.1:7600 --key "$SCRATCH/key" &
await 30 listens 10.9.0.1:7600 || fail "set-up: the agent did not start"
calls=200
control && calls=10
/usr/bin/python3 -c '
import select, socket, sys, time
def has_unread():
    rows = [line.split() for line in open("/proc/net/tcp")][1:]
    return any(row[4] != "00000000:00000000" for row in rows if row[1].endswith(":1DB0"))
def begin_hello(host):
    call = socket.create_connection(("10.9.0.1", 7600), source_address=(host, 0))
    call.send(b"F")
    while has_unread():
        time.sleep(0.001)
    return call
began = time.monotonic()
first = begin_hello("10.9.0.2")
others = [begin_hello("10.9.0.3") for _ in range(int(sys.argv[1]))]
is_closed = bool(select.select([first], [], [], 0)[0])
print("late" if time.monotonic() - began > 19 else "closed" if is_closed else "kept")' $calls >answer
[[ $(<answer) != late ]] || skip "the calls took longer than an agent keeps any"
[[ $(<answer) == kept ]] || fail "the first host's call is $(<answer)"
ok
