"""link-type NUMBER: makes tun0, which must be down, report that ARPHRD_ type."""
import fcntl, os, struct, sys

TUNSETIFF, TUNSETLINK, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x400454CD, 1, 0x1000
device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN | IFF_NO_PI))
fcntl.ioctl(device, TUNSETLINK, int(sys.argv[1]))
