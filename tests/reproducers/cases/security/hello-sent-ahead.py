"""hello-sent-ahead INTERFACE: sends the first hello that it reads there itself, and prints the answer's size."""
import socket, sys

tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
tap.bind((sys.argv[1], 0))
open("listening", "w").close()
while len(packet := tap.recv(1 << 17)) != 180 or packet[52:53] != b"F":
    pass
with socket.create_connection((socket.inet_ntoa(packet[16:20]), 7600)) as link:
    link.sendall(packet[52:])
    print(len(link.recv(1 << 16)))
