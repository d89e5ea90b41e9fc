import os, time
from mpi4py import MPI
def wait(name):
    while not os.path.exists(name): time.sleep(0.02)
open("ready", "w").close()
wait("go")                                   # on the second node
for name in "abf": open("served/" + name, "w").close()
os.setxattr("served/a", "user.day", b"7"); open("done", "w").close()
wait("stop")                                 # back on the first
try: print(os.getxattr("served/a", "user.day").decode())
except OSError as error: print("a:", error.strerror)
os.path.exists("served/f/b")                 # f is a file
print("b", os.path.exists("served/b"))
