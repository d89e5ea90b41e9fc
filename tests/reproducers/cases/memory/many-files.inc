# A rank near its memory limit works among 150,000 files. This drains it, and fails if it is killed.
. "$CASES/memory-limit.inc"
mkdir input disk.{0..2}
for disk in disk.{0..2}; do
  mount -t tmpfs disk $disk
  for directory in $disk/{0..149}; do mkdir $directory && (cd $directory && touch {1..1000}); done
done
make_cgroup 200
set_up_node() {
  mount --bind "disk.$1" input
  umount disk.{0..2}
  (($1 != 0)) || echo $$ >"$CGROUP/cgroup.procs"
}
start_own_nodes
start -n 1 /usr/bin/python3 -c '
import os, time
def numbers():
    return sum(entry.inode() for directory in os.scandir("input") for entry in os.scandir(directory))
before = numbers()
state = b"x" * (160 << 20)
open("ready", "w")
while not os.path.exists("stop"): time.sleep(0.05)
print("the same" if numbers() == before else "different")'
drain 0
finish
((JOB_STATUS == 0 || $(oom_kills) == 0)) || fail "the OOM killer ended the job: $(complaint)"
