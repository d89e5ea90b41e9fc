# NO DRAIN: a Python rank prints a table that no pipe holds, to a reader that waits. It gets a signal meanwhile, which it handles.
# Rule: as under mpirun, every line is printed.
unset PYTHONUNBUFFERED
cat >table.py <<'END'
import os, signal, threading, time
signal.signal(signal.SIGUSR1, lambda *_: None)
signals, noted = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(noted)
os.set_blocking(signals, True)
main = threading.main_thread()

def interrupt():
    while not open(f"/proc/self/task/{main.native_id}/syscall").read().startswith("1 0x1 "):
        time.sleep(0.01)
    signal.pthread_kill(main.ident, signal.SIGUSR1)
    os.read(signals, 1)
    open("go", "w").close()

table = ("x" * 99 + "\n") * 800_000
threading.Thread(target=interrupt).start()
print(table, end="")
END
mkfifo pipe
{ await 60 test -e go; wc -l >"$OUT"; } <pipe &
OUT=pipe launch 1 -n 1 /usr/bin/python3 table.py
wait $!
[[ -e go ]] || fail "set-up: the rank got no signal"
must_be_right 800000
