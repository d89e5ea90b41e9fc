"""Sends its rank's broker the requests CALL:PATH, and prints the result of each."""
import errno
import socket
import struct
import sys

CALLS = ["set_last_pid", "copy", "copy_read_only", "copy_writable", "attach", "attach_on_link", "make_read_only"]
results = []
for request in sys.argv[1:]:
    call, path = request.split(":")
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as line:
        line.connect("/var/local/ferry-guest/broker")
        line.send(struct.pack("Ii", CALLS.index(call), 0) + path.encode())
        (reply,) = struct.unpack("i", line.recv(4))
    results.append(errno.errorcode.get(-reply, "done"))
print(*results)
