"""proxy FROM_IP TO_IP PORT: passes each connection on. Once there is a file `swallow`, it drops what links that were open carry."""
import os, socket, sys, threading

LINK_HELLO_MARK = b"F"

def pump(source, sink, may_swallow):
    try:
        while data := source.recv(1 << 16):
            if may_swallow and os.path.exists("swallow"):
                open("swallowed", "w").close()
            else:
                sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass

def serve(caller):
    is_link = caller.recv(1, socket.MSG_PEEK) == LINK_HELLO_MARK
    may_swallow = is_link and not os.path.exists("swallow")
    agent = socket.create_connection((sys.argv[2], int(sys.argv[3])))
    threading.Thread(target=pump, args=(agent, caller, may_swallow), daemon=True).start()
    pump(caller, agent, may_swallow)

server = socket.create_server((sys.argv[1], int(sys.argv[3])))
while True:
    threading.Thread(target=serve, args=server.accept()[:1], daemon=True).start()
