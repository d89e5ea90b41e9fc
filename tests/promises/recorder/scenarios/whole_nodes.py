"""Groups and their local files, storms, deadlines, bad spares and outages."""

from .common import scenario, some, weather

_LIGHT = dict(
    active=2,
    per_node=2,
    spares=2,
    traffic=1,
    big=50000,
    pace=20000,
    ragged=False,
    racy=False,
    power_off=0,
    own_directories=False,
    parting=None,
)
_SELF_DRAINING = ["--health-command", "test ! -e /run/sick", "--health-period", "1"]


def _estate(rng, **plan):
    ssh = rng.random() < 0.3
    return (
        dict(
            _LIGHT,
            own_directories=True,
            features=["heritage", "files", *some(rng, "sharing", "traits")],
            pace=10000,
            per_node=rng.choice([1, 2, 3]),
            slots=None,
            mb=rng.choice([1, 18]),
            seconds=12,
            **dict(ssh=True, nobody=False, own_kernels=True) if ssh else {},
        )
        | plan
    )


@scenario
def homecoming(rng):
    """Groups with equal names travel, join and return, beside a neighbour's job. At the end all power is cut"""
    return _estate(
        rng,
        spares=rng.choice([1, 2]),
        racy=True,
        power_off=0.5,
        seconds=20,
        finale="halt",
        epilogue="cut",
        actors=["reclaimer", "group_mover", "neighbour", *some(rng, "mover", "sniper"), *weather(rng)],
    )


@scenario
def stopped_abroad(rng):
    """A job whose groups have travelled fails, or is stopped"""
    plan = _estate(rng, finale="failure", seconds=rng.uniform(4, 9), actors=["reclaimer", "group_mover"])
    return dict(plan, features=[*plan["features"], "failing"])


@scenario
def homeless(rng):
    """When the job ends, a first node has no power, no agent, or a full disk"""
    return _estate(
        rng,
        finale="leave_home",
        seconds=4,
        actors=["reclaimer"],
        absence=rng.choice(["gone", "no agent", "no agent", "full"]),
    )


@scenario
def last_gasp(rng):
    """All nodes lose power while the files go home"""
    return _estate(rng, finale="last_gasp", seconds=5, node_timeout=10, linger=0, actors=["reclaimer"])


@scenario
def deadlines(rng):
    """A raw copy takes 85% of a drain's deadline, or nearly as much of a notice"""
    return dict(
        _LIGHT,
        rates=["100mbit"],
        mb=64,
        dirty=100,
        pace=100000,
        big=5000,
        seconds=0,
        own_kernels=False,
        finale="race_the_clock",
        notice=15,
        options=["--notice", 15, *_SELF_DRAINING],
        actors=[],
    )


@scenario
def thirds(rng):
    """A third of the nodes get a notice within 2 s, each in its own way, with as many spares or one"""
    spares = rng.choice([4, 4, 1])
    return dict(
        _LIGHT,
        active=12,
        spares=spares,
        slots=rng.choice([None, 2]),
        rates=["100mbit"],
        mb=4,
        big=5000,
        pace=100000,
        seconds=0,
        shared_home=True,
        finale="reclaim_a_third",
        notice=30,
        options=_SELF_DRAINING,
        actors=[],
    )


@scenario
def tight_fit(rng):
    """The free slots would take some of a node's ranks, but not all"""
    return dict(
        _LIGHT,
        active=3,
        per_node=3,
        spares=rng.choice([0, 1]),
        slots=4,
        seconds=0,
        finale="overfill",
        parting=rng.choice([None, "independent"]),
        actors=[],
    )


@scenario
def bad_spares(rng):
    """All spares but one are cut off from the source, or have a link that is fifty times slower"""
    return dict(
        _LIGHT,
        spares=4,
        rates=["200mbit"],
        mb=32,
        dirty=rng.choice([100, 10]),
        pace=100000,
        big=5000,
        seconds=0,
        finale="spoil_spares",
        actors=[],
    )


@scenario
def outage(rng):
    """With the default node timeout, the switch is down or a node hangs for longer than a minute, during drains"""
    return dict(
        _LIGHT,
        active=3,
        default_timeout=True,
        node_timeout=20,
        seconds=rng.uniform(2, 6),
        finale="long_silence",
        own_directories=rng.random() < 0.5,
        features=some(rng, "files", "loud", "windows"),
        actors=["reclaimer"],
    )


@scenario
def obituary(rng):
    """With the default node timeout, a node with ranks loses its agent, or reboots"""
    ssh = rng.random() < 0.5
    return dict(
        _LIGHT,
        active=3,
        default_timeout=True,
        node_timeout=10,
        seconds=2,
        finale="certain_death",
        ssh=ssh,
        nobody=not ssh,
        own_kernels=True,
        actors=[],
    )


@scenario
def revenant(rng):
    """A node hangs, `ferry set node-timeout` ends the wait, and then the node wakes"""
    return dict(
        _LIGHT,
        active=3,
        default_timeout=True,
        node_timeout=10,
        seconds=2,
        shared_home=True,
        finale="wake_too_late",
        actors=[],
    )


@scenario
def glitch(rng):
    """The health command fails on every node for some seconds"""
    return dict(_LIGHT, seconds=2, finale="recover_health", options=_SELF_DRAINING, actors=[])
