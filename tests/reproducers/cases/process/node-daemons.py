"""With `daemons N`, the mocks of node N, which answer with that number. With `rank`, their client."""

import mmap
import os
import select
import socket
import sys
import threading
import time
from pathlib import Path

SSSD, CACHE = "/var/lib/sss/pipes/nss", "/var/lib/sss/mc/passwd"
USERDB, JOURNAL = "/run/systemd/userdb/io.systemd.Mock", "/run/systemd/journal/socket"


def answer(connection: socket.socket, node: bytes) -> None:
    with connection:
        while connection.recv(1) == b"?":
            time.sleep(0.01)
            connection.send(node)


def daemons(node: bytes) -> None:
    for path in SSSD, CACHE, USERDB, JOURNAL:
        Path(path).parent.mkdir(parents=True)
    Path(CACHE).write_bytes(node * 4096)
    listeners = [socket.create_server(path, family=socket.AF_UNIX) for path in (SSSD, USERDB)]
    journal = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    journal.bind(JOURNAL)
    if os.fork() != 0:
        return
    while True:
        for ready in select.select([journal, *listeners], [], [])[0]:
            if ready is journal:
                os.symlink(node, journal.recv(100))
            else:
                threading.Thread(target=answer, args=(ready.accept()[0], node)).start()


def connect(path: str, kind: int = socket.SOCK_STREAM) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX, kind)
    connection.connect(path)
    return connection


def ask(connection: socket.socket) -> int:
    connection.send(b"?")
    return int(connection.recv(1))


def client() -> None:
    sssd, connected = connect(SSSD), connect(JOURNAL, socket.SOCK_DGRAM)
    unconnected = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    cache = mmap.mmap(os.open(CACHE, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    first, calls, is_last = ask(sssd), [], False
    while not is_last:
        is_last = os.path.exists("stop")
        with connect(USERDB) as call:
            calls.append(ask(call))
        Path("ready").touch()
        time.sleep(0.01)
    print("calls", calls[0], calls[-1])
    if select.select([sssd], [], [], 0)[0]:
        sssd = connect(SSSD)
    print("sssd", first, ask(sssd) if cache[0] == 0xFF else int(cache[:1]))
    connected.send(b"one")
    unconnected.sendto(b"two", JOURNAL)
    while not os.path.islink("two"):
        time.sleep(0.01)
    print("logs", os.readlink("one"), os.readlink("two"))


if sys.argv[1] == "daemons":
    daemons(sys.argv[2].encode())
else:
    from mpi4py import MPI

    if MPI.COMM_WORLD.rank == 1:
        client()
