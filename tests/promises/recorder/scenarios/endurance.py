"""Operators who never rest, and brief faults, against small steps of a program that uses a little of everything."""

from .common import scenario

SECONDS = 10
SHORT_SHARE = 0.4  # of each scenario's time, in the short form
# Longest first. The others take a minute or more, however briefly they are troubled.
SHORT = ["throng", "weather", "twin_weather", "casualty", "exile", "cleft", "snuffed", "hangups", "local_disks",
         "pauses", "rivals", "shells", "summons", "reclaims", "orderly", "races", "relay", "advice",
         "lost_destinations", "orphaned", "handovers", "interrupts", "daemons", "usage", "fringes"]
_PROGRAM = ["sparse", "churn", "windows", "ledgers", "loud", "keys"]
_WEATHER = ["hasty_mover", "hasty_drainer", "eager_watcher", "network_breaker", "node_pauser", "resetter", "rebooter"]


def _job(rng, nodes, spares, actors, *, more=(), threads=True, local=False, ranks=None, options=(), **plan):
    ranks = ranks or rng.choice([3, 5, 6])
    features = [*_PROGRAM, *more, *["threads"] * threads, *["mpi-io"] * (not local)]
    untracked = {"FERRY_NO_WRITE_TRACKING": "1"} if rng.random() < 0.3 else {}
    return {**dict(active=nodes - spares, spares=spares, ranks=ranks, per_node=-(-ranks // (nodes - spares)),
                   slots=max(16, ranks), mb=rng.choice([8, 32, 64]), pace=3000, big=50000, features=features,
                   input="keys", environment=untracked, own_directories=local, own_kernels=False, unbound=True,
                   options=list(options), parting="accepted", ragged=False, linger=0, rest=0.001, methods=[None, None],
                   seconds=SECONDS, actors=list(actors)), **plan}


def _enduring(rng, nodes, spares, actors, **plan):
    """The job also gets signals and input, and once the trouble is over every node must take all its ranks."""
    return _job(rng, nodes, spares, [*actors, "signaller", "typist"], **{"finale": "tour", **plan})


@scenario
def orderly(rng):
    """One command at a time, each between two statuses"""
    return _enduring(rng, rng.choice([2, 4]), 0, ["clerk"], orderly=True, finale="fill_the_record")


@scenario
def races(rng):
    """Operators who know nothing of each other"""
    return _enduring(rng, 5, 1, ["hasty_mover", "hasty_mover", "hasty_drainer", "waverer", "eager_watcher"])


@scenario
def relay(rng):
    """As many moves as will go, of ranks that are small or large"""
    return _enduring(rng, 4, 0, ["single_mover"] * 2, ranks=3, mb=rng.choice([2, 32, 400]))


@scenario
def advice(rng):
    """Memory advice changes between any two instants of a move, whether that commits or not"""
    return _enduring(rng, 4, 0, ["single_mover", "single_mover", "hasty_mover"], ranks=3, mb=2, more=["advice"])


@scenario
def pauses(rng):
    """Agents, ranks and whole nodes are stopped and continued under moves"""
    return _enduring(rng, 4, 1, ["hasty_mover", "hasty_drainer", "hasty_pauser"])


@scenario
def rivals(rng):
    """Threads compete for file locks, and ranks get signals at their pids, under moves and pauses"""
    actors = ["single_mover", "hasty_mover", "hasty_drainer", "messenger", "hasty_pauser"]
    return _enduring(rng, 4, 1, actors, mb=8, more=["rivals"])


@scenario
def shells(rng):
    """Ranks are nearly always inside system(). Once the pauses are over, every drain must succeed"""
    actors = ["patient_operator", "hasty_mover", "eager_watcher", "messenger", "hasty_pauser"]
    return _job(rng, 3, 1, actors, mb=8, more=["shells"], finale="drain_each")


@scenario
def throng(rng):
    """Four ranks on each node, which never pause, while operators race and nodes stand still"""
    return _enduring(rng, 7, 1, ["hasty_mover", "hasty_mover", "hasty_drainer", "hasty_pauser"], ranks=24, mb=8, pace=0)


@scenario
def reclaims(rng):
    """Each node but one is drained and switched off at once, while others try to move ranks onto it"""
    return _job(rng, 6, 2, ["hasty_mover", "eager_watcher", "signaller"], seconds=0, finale="reclaim_all_but_one")


@scenario
def summons(rng):
    """Nodes drain themselves, for SIGTERM or a failed health check, often two at a time"""
    return _job(rng, 6, 2, ["hasty_mover", "hasty_mover", "eager_watcher", "signaller"], seconds=0, finale="summon",
                options=["--auto-drain", "--health-command", "test ! -e /run/sick"])


@scenario
def lost_destinations(rng):
    """A destination dies in mid-copy, again and again, and the ranks run on where they were"""
    return _job(rng, 6, 4, [], seconds=0, orderly=True, finale="kill_destinations")


@scenario
def casualty(rng):
    """An agent, a node or a rank is killed while ranks move. The job stops and says why, or has lost nothing"""
    return _job(rng, 4, 1, ["hasty_mover", "hasty_mover", "hasty_drainer"], node_timeout=15, seconds=0,
                finale="kill_something")


@scenario
def fringes(rng):
    """Commands from before MPI_Init until after the last rank has exited"""
    return _job(rng, 4, 0, ["hasty_mover", "hasty_mover", "hasty_drainer", "eager_watcher"], mb=4, ragged=True,
                steps=rng.randint(1, 40), linger=rng.choice([0, 25, 200]), seconds=150)


@scenario
def orphaned(rng):
    """The launcher is killed under moves, and `ferry attach` takes over"""
    return _job(rng, 4, 1, ["hasty_mover", "hasty_drainer"], seconds=0, finale="kill_launchers")


@scenario
def handovers(rng):
    """Launchers die while input flows and rank 0 moves. The next has the same pipe, or other input"""
    return _job(rng, 4, 1, ["reader_mover", "hasty_drainer", "typist", "typist"], seconds=0, finale="hand_input_over")


@scenario
def interrupts(rng):
    """The whole job is suspended and continued under moves, and at last ended by its user"""
    return _job(rng, 4, 1, ["hasty_mover", "hasty_mover", "hasty_drainer", "hasty_suspender"], finale="interrupt",
                seconds=rng.uniform(0, SECONDS), failures=["SIGINT", "SIGTERM"])


@scenario
def usage(rng):
    """The exit statuses that scripts depend on"""
    return _job(rng, 2, 0, [], seconds=0, options=["--job", "audited"], orderly=True, finale="try_usages")


@scenario
def weather(rng, actors=(), **plan):
    """Cuts, resets, pauses and reboots, often with no shared working directory"""
    plan = {"local": rng.random() < 0.5, "seconds": 2 * SECONDS, **plan}
    return _enduring(rng, rng.choice([2, 3, 5, 5]), 1, [*_WEATHER, *actors], **plan)


@scenario
def crowd(rng):
    """The same weather, while every pair of ranks talks and none has descriptors for all its peers"""
    return weather(rng, ranks=24, mb=2, more=["every-pair"], prefix=["prlimit", "--nofile=54"])


@scenario
def rival_weather(rng):
    """The same weather, while threads compete for file locks and ranks get signals at their pids"""
    return weather(rng, ["hasty_mover", "messenger"], mb=8, more=["rivals"], local=False)


@scenario
def twin_weather(rng):
    """The same weather, while every move has a twin, and one thread calls MPI so that it can follow"""
    return weather(rng, methods=["replay"], threads=False, more=["pipeless"])


@scenario
def local_disks(rng):
    """No files are shared. Others take the names of arriving files, and drained nodes are rebooted"""
    actors = ["hasty_mover", "hasty_mover", "hasty_drainer", "squatter", "squatter", "resetter", "rebooter"]
    return _enduring(rng, 4, 1, actors, mb=8, local=True)


@scenario
def hangups(rng):
    """Commands keep losing their connections, as do ranks that flood each other with tiny messages"""
    return _enduring(rng, 3, 1, ["hasty_mover", "hasty_mover", "hasty_drainer", "command_cutter", "resetter"], mb=8,
                     more=["cards"], threads=False, pace=0, local=rng.random() < 0.5)


@scenario
def snuffed(rng):
    """The source of a move loses power in silence"""
    return _job(rng, 5, 1, [], node_timeout=5, seconds=0, local=rng.random() < 0.5, finale="snuff_source")


@scenario
def exile(rng):
    """A node is cut off for good while ranks move. It must tidy up unasked, unless it has them all"""
    return _job(rng, 5, 1, ["hasty_mover", "hasty_mover", "hasty_drainer"], node_timeout=5, seconds=0,
                local=rng.random() < 0.5, finale="banish")


@scenario
def cleft(rng):
    """Two nodes whose ranks talk are cut apart for good, in or between the moves of others"""
    return _job(rng, 5, 1, [], node_timeout=5, seconds=0, local=rng.random() < 0.5, finale="cleave")


@scenario
def small_port(rng):
    """Amid moves, one node's port begins to lose large packets, and is never mended"""
    return _job(rng, 3, 1, [], whole_packets=True, seconds=0, local=rng.random() < 0.5, finale="shrink_port")
