# MUST NOT HARM: a rank shares a mapped file on overlayfs with a process outside the job. The layers are on two file systems, as under Apptainer.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
mkdir disk l u
set_up_node() { mount -t tmpfs l l; mount -t tmpfs u u; mkdir u/u u/w u/l; mount -t overlay o -o lowerdir=l,upperdir=u/u,workdir=u/w,xino=off disk; }
start_own_nodes
cat >p.py <<'F'
import mmap, os, time
from mpi4py import MPI
w = MPI.COMM_WORLD
if w.rank: f = open("disk/f", "w+b"); f.truncate(4096); m = mmap.mmap(f.fileno(), 0)
w.Barrier(); open("ready", "w").close()
while w.allreduce(not os.path.exists("stop"), MPI.LAND): time.sleep(.02)
if w.rank: print(m[0])
F
cc -x c -o outsider - <<<'#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) { int f = open("disk/f", O_RDWR); char* m = mmap(0, 4096, 3, MAP_SHARED, f, 0); close(f); close(creat("mapped", 0600));
  while (access("write", F_OK)) usleep(10000);
  *m = 7; }'
start -n 2 /usr/bin/python3 p.py
nsenter --mount --target "$(ss -Hltnp src 127.0.0.11:7600 | sed -n 's/.*pid=\([0-9]*\).*/\1/p')" env -C "$PWD" ./outsider & OUTSIDER=$!
await 10 test -e mapped || fail "set-up: no mapping"
drain 1
touch write; wait $OUTSIDER
finish
must_not_harm 7
