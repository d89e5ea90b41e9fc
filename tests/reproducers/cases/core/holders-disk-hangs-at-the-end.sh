# A rank has moved to a spare with its files. That spare's disk stops answering reads, and the job then succeeds.
# Rule (files-go-home.md, outages.md): `ferry run` names the path or the node, and exits 125 at the node timeout at the latest.
# Cause: Outbox::survey() in agent/home/outbox.cpp reads the store with no limit, and the agent's beats keep the launcher waiting.
# In a control run the disk that hangs is the first node's, which is named after 20 s.
# SECONDS: 300
[[ -w /sys/fs/cgroup/blkio ]] || skip "needs the blkio cgroup of v1"
CASES=$HERE/cases/audit
. "$CASES/kit.bash"
in_lab <<'END'
from kit import *

own = re.search(r":blkio:(.*)", Path("/proc/self/cgroup").read_text())[1]
group = Path(f"/sys/fs/cgroup/blkio{own}/ferry-case-{os.environ['SCRATCH'].split('.')[-1]}")
Path(os.environ["SCRATCH"], "cgroup").write_text(str(group))
group.mkdir()
job = Job(nodes=2)
host = job.hosts["n0" if CONTROL else "n1"]
device = os.fstat(host.disk).st_dev


def throttle(rate):
    (group / "blkio.throttle.read_bps_device").write_text(f"{os.major(device)}:{os.minor(device)} {rate}")


job.launch(1, "--node-timeout", 20)
job.do("put('restart', 'day 1' * 100000)")
job.ferry("drain", "n0")
for pid in host.having("agent"):
    (group / "cgroup.procs").write_text(str(pid))
throttle(2)
job.do("put('restart', 'day 2' * 100000)")
shell(f"sync -f {host.path('/media/disk')}; find {host.path('/media/disk')} -type f -exec dd if={{}} iflag=nocache count=0 ';'")
job.do("done = True", waits=False)
has_ended = wait(job.ended.is_set, None, 90)
throttle(0)
if not has_ended:
    fail(f"90 s after the last rank's end, with a node timeout of 20 s, the launcher still waits. It has said: {job.said()!r}")
ok()
END
