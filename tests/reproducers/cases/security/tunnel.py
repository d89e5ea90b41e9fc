"""tunnel OWN_IP OTHER_IP: joins tun0 to the other host's, over UDP, while the file `cut` is absent."""
import fcntl, os, select, socket, struct, sys

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 1, 0x1000
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN | IFF_NO_PI))
wire = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
wire.bind((sys.argv[1], 5000))
while True:
    ready, _, _ = select.select([device, wire], [], [])
    if wire in ready:
        os.write(device, wire.recv(1 << 16))
    if device in ready:
        packet = os.read(device, 1 << 16)
        if not os.path.exists("cut"):
            wire.sendto(packet, (sys.argv[2], 5000))
