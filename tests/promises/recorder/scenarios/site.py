"""Moves at a site that is in trouble or has limits, and of other kinds of program."""

from ..wrappers import ENDINGS
from .common import SCENARIOS, scenario, some, weather


@scenario
def aftershock(rng):
    """All nodes lose power in the midst of a drain, or just after it"""
    return dict(SCENARIOS["blackout"](rng), finale="aftershock", seconds=rng.uniform(1, 5), mb=rng.choice([1, 18]))


@scenario
def decay(rng):
    """As rot, but the disk of a source or a destination fails just after a drain"""
    return dict(SCENARIOS["rot"](rng), after_drains=True)


@scenario
def bad_disks(rng):
    """The disk that a rank's files would go to is full, or hangs before or during the drain"""
    return dict(active=2, per_node=2, spares=2, own_directories=True, features=["files"], ragged=False, traffic=1,
                pace=30000, mb=rng.choice([4, 20]), node_timeout=20, seconds=15, actors=["bad_destination"])


@scenario
def hangs(rng):
    """A file server hangs, for one node or all, before or during a drain"""
    return dict(active=2, per_node=2, spares=2, features=["project", *some(rng, "loud")], ragged=False, traffic=1,
                pace=30000, tmpdir=rng.choice([None, None, "server"]), mb=rng.choice([4, 20]), node_timeout=20,
                seconds=30, actors=["hung_server"])


@scenario
def nameless(rng):
    """The nodes' names are only in name servers, which die"""
    return dict(active=3, per_node=2, spares=2, name_servers=True, ragged=False, racy=False, power_off=0, traffic=1,
                pace=30000, seconds=40, features=some(rng, "locks", chance=0.3),
                actors=["dead_name_server", "reclaimer", *some(rng, "cutter", chance=0.25)])


@scenario
def half_dead(rng):
    """The second network connects, but carries little or nothing"""
    return dict(active=3, per_node=2, spares=2, rates=[None, None], whole_packets=True, mb=rng.choice([4, 18]),
                big=50000, traffic=2, pace=30000, ragged=False, power_off=0,
                options=["--interface", rng.choice(["eth1", "eth1,eth0"])],
                actors=["half_dead_network", *some(rng, "reclaimer", chance=0.7)])


@scenario
def mended(rng):
    """The second network fails, and comes back"""
    return dict(SCENARIOS["half_dead"](rng), mb=24, traffic=1, big=5000, options=["--interface", "eth1"], seconds=10,
                own_directories=False, actors=["recovery"])


@scenario
def narrows(rng):
    """The only path between two nodes loses large packets"""
    return dict(active=2, per_node=2, spares=1, whole_packets=True, big=50000, traffic=2, pace=30000, ragged=False,
                power_off=0, seconds=45, actors=["narrows", *some(rng, "mover")])


@scenario
def endings(rng):
    """Output filters and background commands outlast the program, while drains go on"""
    return dict(active=2, per_node=2, spares=2, ragged=True, seconds=rng.uniform(3, 8),
                wrapper=rng.choice(list(ENDINGS)), features=some(rng, "loud", "files"), bandwidths=[None],
                actors=["reclaimer", *some(rng, "mover", "reclaimer")])


@scenario
def tmpdir(rng):
    """The job has set TMPDIR, stages input there and collects results from there"""
    return dict(active=2, per_node=2, spares=2, tmpdir=rng.choice(["shared", "local"]),
                features=["staged", *some(rng, "files", "traits")], ragged=False, traffic=1, seconds=15,
                actors=["reclaimer", *some(rng, "mover", "sniper", "ambusher", chance=0.3)])


@scenario
def floods(rng):
    """Senders run ahead while a rank is frozen for seconds"""
    kind = rng.choice(["level", "in-turn", "reducing", "buffered", "streaming", "streaming", "freeing", "accumulating"])
    return dict(active=3, per_node=1, spares=1, features=["floods", kind], mb=48, dirty=10, traffic=1,
                methods=["stop-and-copy"], bandwidths=[10], racy=False, ragged=False, power_off=0, pace=30000,
                seconds=15, actors=["reclaimer"])


@scenario
def passive(rng):
    """One-sided calls whose targets do not wait in MPI, and locks in several orders"""
    return dict(active=2, per_node=rng.choice([2, 3]), spares=1, features=["passive"], traffic=1, big=50000, pace=2000,
                mb=rng.choice([1, 18]), power_off=0.3, seconds=20,
                actors=["reclaimer", "mover", *some(rng, "mover", "pauser", "cutter", "ambusher", chance=0.3)])


@scenario
def limits(rng):
    """Each node has a memory limit, which two ranks fit at their peaks, and four only between them"""
    return dict(active=2, per_node=2, spares=rng.choice([0, 1, 1]), slots=6, mb=120, peak=200,
                memory_limit=rng.choice([780, 900, 1200]), traffic=2, pace=100000,
                methods=[None, "replay", "replay", "pre-copy"], bandwidths=[None, 100], racy=False, ragged=False,
                power_off=0, seconds=20, actors=["reclaimer"])


@scenario
def pids(rng):
    """Numbered signals to the pids of ranks that move"""
    return dict(active=2, per_node=2, spares=1, mb=rng.choice([4, 18]), bandwidths=[30, 200], traffic=1, power_off=0,
                ragged=False, seconds=15, features=some(rng, "threads", "children", "traits"), rest=0.1,
                actors=["messenger", "messenger", "reclaimer", "mover"])


@scenario
def strangers(rng):
    """Another user tries to read and steer the job, and a spy looks for its secrets"""
    return dict(active=3, per_node=1, spares=1, features=["secret", "files", "traits"], traffic=1, big=20000,
                pace=40000, power_off=0, ragged=False, racy=False,
                actors=["stranger", "spy", "eavesdropper", "mover", "crasher"])


@scenario
def illegal(rng):
    """A rank calls MPI_Comm_spawn or its kin, or every agent gets SIGTERM, during moves"""
    return dict(SCENARIOS["failure"](rng), power_off=0, wrapper="none",
                failures=rng.choice([["scancel"], ["spawn", "connect", "listen", "join"]]))


def _in_language(rng, language):
    return dict(active=2, per_node=2, spares=2, language=language, traffic=2, mb=rng.choice([1, 18]), seconds=20,
                features=some(rng, "files", "traits", "locks", "children", "loud", "mpi-io", chance=0.25),
                actors=["reclaimer", *weather(rng), *some(rng, "sniper", chance=0.25)])


@scenario
def fortran(rng):
    """Ranks in Fortran, with mpi_f08 and Fortran's own I/O"""
    return _in_language(rng, "fortran")


@scenario
def python(rng):
    """Ranks in Python, with mpi4py and NumPy"""
    return _in_language(rng, "python")
