"""Stands in front of a port on loopback, passes everything on, and keeps what callers sent."""

import contextlib
import select
import socket
import socketserver
import threading


class Wiretap(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, port):
        super().__init__(("127.0.0.1", 0), None)
        self.target = ("127.0.0.1", port)
        self.port = self.server_address[1]
        self._calls = []
        threading.Thread(target=self.serve_forever, args=[0.05]).start()

    def calls(self):
        return [bytes(call) for call in self._calls if call]

    def finish_request(self, caller, _):
        self._calls.append(call := bytearray())
        with contextlib.suppress(OSError), socket.create_connection(self.target) as callee:
            for end in (caller, callee):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for end in select.select([caller, callee], [], [])[0]:
                    if not (data := end.recv(1 << 20)):
                        return
                    if end is caller:
                        call += data
                    (callee if end is caller else caller).sendall(data)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
