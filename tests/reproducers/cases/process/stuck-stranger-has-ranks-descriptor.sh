# MUST NOT HARM: the rank has sent its file's descriptor to a service, which has mapped it, closed it, touched no page, and is now stuck.
# Rule: the drain is refused for that process, and the rank reads what it stores later.
HOLDS='import array, socket, threading
def send():
    while not os.path.exists(\"door\"): time.sleep(0.05)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as door:
        door.sendmsg([b\"\"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array(\"i\", [3]))], 0, \"door\")
if MPI.COMM_WORLD.rank == 1:
    os.dup2(os.open(\"disk/result.1\", os.O_RDWR), 99); os.dup2(99, 3); os.close(99)
    threading.Thread(target=send).start()'
. "$CASES/stuck-stranger.bash"
build
mv program stranger
start_stranger on_node 1
drain 1
end_stranger
await 20 test -e stored || fail "set-up: the stranger has not stored"
finish
control || grep -q "process $STRANGER here is stuck.*result.1" "$DRAINS" || fail "no refusal names the stranger"
must_not_harm result Result
