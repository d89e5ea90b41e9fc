# A drain with a deadline waits for its source's slow disk, which the plan leaves no time for. The node loses power with the rank on it.
# MUST MOVE: the node is empty in time if a plain copy takes up to 85% of the notice.
# Cause: the freeze waits up to 3 s for the sync of the originals (image/local/originals_sync.cpp), and Deadline::latest_freeze() leaves 1.5 s.
# In a control run the disk is quick.
# SECONDS: 300
[[ -w /sys/fs/cgroup/blkio ]] || skip "needs the blkio cgroup of v1"
. "$CASES/kit.bash"
in_lab <<'END'
from kit import *

NOTICE = 10
own = re.search(r":blkio:(.*)", Path("/proc/self/cgroup").read_text())[1]
group = Path(f"/sys/fs/cgroup/blkio{own}/ferry-case-{os.environ['SCRATCH'].split('.')[-1]}")
Path(os.environ["SCRATCH"], "cgroup").write_text(str(group))
group.mkdir()
job = Job(nodes=2, rates=["200mbit"], own_kernels=True)
device = os.fstat(job.hosts["n0"].disk).st_dev
for pid in job.hosts["n0"].having("agent"):
    (group / "cgroup.procs").write_text(str(pid))


def throttle(rate):
    (group / "blkio.throttle.write_bps_device").write_text(f"{os.major(device)}:{os.minor(device)} {rate}")


job.launch(1, mebibytes=120)
job.do("def each_step(): ballast[::4096] = os.urandom(len(ballast) // 4096)")
job.do("log = os.open('log', os.O_WRONLY | os.O_CREAT); os.write(log, os.urandom(16 << 20))")
CONTROL or throttle(1 << 20)
began = time.time()
job.aside(lambda: job.ferry("drain", "n0", "--deadline", NOTICE, must=None))
has_left = wait(lambda: "to n1: committed" in job.logs(), None, NOTICE)
print("left after", time.time() - began, *re.findall(r"a copy of everything.*", job.logs()), flush=True)
time.sleep(max(0, began + NOTICE - time.time()))
job.cut(["n0"])
send(job.hosts["n0"].having("agent", "rank"), signal.SIGSTOP)
throttle(0)
job.hosts["n0"].power_off()
if not has_left:
    fail(f"the rank was still on n0 at its deadline of {NOTICE} s: {re.findall('a copy of everything.*', job.logs())}")
ok() if job.finish() == 0 else fail(job.said())
END
