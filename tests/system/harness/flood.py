"""flood.py MANNER PORT...: besieges ports on loopback, or abstract sockets (@NAME), until it is
killed. It prints a line once it has made CONNECTIONS_A_PORT connections to each, and keeps that many
open as far as it may."""

import collections
import contextlib
import random
import resource
import socket
import ssl
import sys

CONNECTIONS_A_PORT = 1500


def client_hello():
    outgoing = ssl.MemoryBIO()
    session = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), outgoing,
                                                               server_hostname="ferry")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return outgoing.read()


def connect(port):
    if port.startswith("@"):
        link = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        link.connect("\0" + port[1:])
        return link
    link = socket.create_connection(("127.0.0.1", int(port)))
    # Reset when closed, or the ports that wait out their time would run short.
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1" + bytes(7))
    return link


def main(manner, *ports):
    chance, hello = random.Random(1), client_hello()
    openings = {
        "idle": lambda: b"",
        "half_open": lambda: chance.choice([b"F" * 127, hello[:1], hello[:-1]]),
        "garbage": lambda: (chance.choice([b"", b"F", hello[:5], hello[:80], hello]) +
                            chance.randbytes(chance.choice([1, 200, 20_000]))),
    }
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    held = collections.deque()
    for turn in range(sys.maxsize):
        for port in ports:
            with contextlib.suppress(OSError):
                held.append(link := connect(port))
                link.sendall(openings[manner]())
            if len(held) > min(CONNECTIONS_A_PORT * len(ports), limit - 20):
                held.popleft().close()
        if turn == CONNECTIONS_A_PORT:
            print("besieged", flush=True)


main(*sys.argv[1:])
