"""A job that runs pieces of Python, and waits for the test between them."""

SCRIPT = """
import ctypes, mmap, os, shutil, sqlite3, sys, time
from mpi4py import MPI
rank, barrier = MPI.COMM_WORLD.rank, MPI.COMM_WORLD.Barrier
for number, step in enumerate(sys.argv[2:]):
    while number > 0 and not os.path.exists(f"{sys.argv[1]}/step{number}"):
        time.sleep(0.005)
    exec(step)
    print(f"step {number} done", flush=True)
"""


class Steps:
    """Starts on the first node of a Cluster, or of two stand-ins if `hosts` is None, and runs the first step."""

    def __init__(self, ferry, hosts, *steps, ranks=1, options=()):
        self._root, self._ranks, self._count, self._done = ferry.root, ranks, len(steps), 0
        rank = [*options, "-n", ranks, "/usr/bin/python3", "-c", SCRIPT, ferry.root, *steps]
        self.job = (hosts.start("--spares", len(hosts.names) - 1, *rank) if hosts
                    else ferry.start("--local", 2, "--spares", 1, "-x", "TMPDIR=", *rank))
        self.job.wait_for_output("step 0 done", ranks)
        self.job.wait_running()

    def move(self, *route):
        for node in route:
            self.job.move([0], node)

    def begin_next(self):
        self._done += 1
        (self._root / f"step{self._done}").touch()

    def advance(self):
        self.begin_next()
        self.job.wait_for_output(f"step {self._done} done", self._ranks)

    def finish(self):
        while self._done + 1 < self._count:
            self.advance()
        self.job.wait().ok()
