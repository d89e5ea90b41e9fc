# MUST MOVE: a thread of a wrapper has started the MPI program, which has PR_SET_PDEATHSIG.
# Rule: the program gets that signal when the thread ends.
build
cat >wrapper.py <<'END'
import os, subprocess, threading, time
def start():
    global program
    program = subprocess.Popen("./program", close_fds=False)
    while not os.path.exists("over-" + os.environ["FERRY_RANK"]): time.sleep(0.05)
thread = threading.Thread(target=start)
thread.start()
thread.join()
exit(program.wait())
END
start -n 2 /usr/bin/python3 wrapper.py
drain 1
finish
must_move "0, then 1" "0, then 1"
