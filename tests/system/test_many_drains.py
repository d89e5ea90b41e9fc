"""Many cheap drains by every method, half of them under random faults. `make many-drains` runs it.

A job's drains count only if it ends with the output of mpirun's run, whole logs, and nothing leaked.
"""

import collections
import random
import time

from faults.leaks import Leaks
from faults.moments import MOMENTS, MOMENTS_OUTSIDE_REPLAY, VOTE
from faults.random_faults import RandomFaults
from harness import wait_until
from test_soak import NODE_TIMEOUT, UNEVEN_TRAFFIC

OUTAGES_SECONDS = [0.05, 0.05, 0.3, 0.3, 1, 3]

# Ranks below 16 MiB have no pre-copy, and waves need two ranks on a node.
METHODS = ["auto"] * 10 + ["stop-and-copy"] * 5 + ["replay"]
METHODS_OF_LARGE_RANKS = METHODS + ["pre-copy"] * 48
METHODS_OF_GROUPS = METHODS + ["waves"] * 48

# One rank follows this link in each step. While it leads to the node's own disk, a gate holds that rank.
LINK = "link"

SHARED, OWN, INDEPENDENT = "shared disk", "own disks", "independent ranks"

# The ranks on each node, where their logs are, and their state. Most are small, since those are cheap.
JOBS = [([3, 1], OWN, "500K"), ([2, 2], INDEPENDENT, "500K"), ([2, 2], OWN, "500K"), ([2, 1], SHARED, "500K"),
        ([1, 1], SHARED, "17M"), ([1, 1], OWN, "17M"), ([1, 1, 1], SHARED, "500K"),
        *[([1, 1], OWN, "500K")] * 6, *[([1, 1], SHARED, "500K")] * 16]


def pytest_generate_tests(metafunc):
    first = metafunc.config.getoption("first_drained_job")
    metafunc.parametrize("seed", range(first, first + metafunc.config.getoption("drained_jobs")))


class Drain:
    """Of one node, to an empty one. Everything is mended by its end, and the node takes ranks again."""

    def __init__(self, scene, choose, tally, kind, placement, methods, nodes_may_die):
        self.scene, self.choose, self.tally, self.kind = scene, choose, tally, kind
        self.placement, self.nodes_may_die = placement, nodes_may_die
        self.source = choose.choice(placement)
        self.method = choose.choice(METHODS_OF_GROUPS if placement.count(self.source) > 1 else methods)
        self.destination, self.idle = choose.sample([name for name in scene.nodes.names if name not in placement], 2)
        self.order = "drain", self.source, "--to", self.destination, "--method", self.method

    def play(self):
        print(f"{time.time():.3f}", *self.order, self.placement)
        is_struck = self.choose.random() < 0.5
        answer, dead = self._drain_under_faults() if is_struck else (self.scene.command(*self.order), set())
        if not self._count(answer):
            self.tally["drains that gave up" + " without a fault of their own" * (not is_struck)] += 1
            to = self.idle if self.destination in dead else self.destination
            self._count(self.scene.command("drain", self.source, "--to", to, "--method", self.method).ok())
        if self.nodes_may_die and self.choose.random() < 0.05:
            self.tally["drained nodes switched off"] += 1
            self.scene.nodes.power_off(self.source)
            dead.add(self.source)
        else:
            self.scene.command("undrain", self.source).ok()
        for name in dead:
            self.scene.mend(name)
        for name in dead:
            self.scene.wait_for_spare(name)

    def _count(self, answer):
        """By the methods that the committed moves had, which need not be the one that was asked for."""
        moves = answer.json()["moves"]
        committed = [move for move in moves if move["outcome"] == "committed"]
        self.tally.update(f"moves {move['outcome']}" for move in moves)
        for move in committed:
            self.placement[move["rank"]] = move["to"]
        if answer.status != 0:
            print(answer.stderr)
            self.placement[:] = [rank["node"] for rank in self.scene.status()["ranks"]]
            return False
        assert self.source not in self.placement, answer
        if committed:
            methods = " and ".join(sorted({move["method"] for move in committed}))
            self.tally.update(["drains", f"asked for {self.method}", f"drains by {methods} ({self.kind})"])
        return True

    def _reaches(self, drain, point):
        """A method does not pass every point."""
        holds = self.scene.holds
        wait_until(lambda: holds.is_held(point) or not drain.is_running(), f"a move to reach {point}")
        if not (is_held := holds.is_held(point)):
            holds.disarm(point)
        return is_held

    def _begin_second_wave(self):
        holds, point = self.scene.holds, self.choose.choice(["source.flush", "source.freeze", "source.copy"])
        holds.arm("source.commit")
        drain = self.scene.begin(*self.order)
        if not self._reaches(drain, "source.commit"):
            return drain, None
        holds.arm(point)
        holds.release("source.commit")
        if not self._reaches(drain, point):
            return drain, None
        nodes = {rank["node"] for rank in self.scene.status()["ranks"]}
        self.tally["drains struck between two waves"] += {self.source, self.destination} <= nodes
        if self.choose.random() < 0.7:
            (self.scene.ferry.root / LINK).symlink_to("disk/nothing")
        return drain, point

    def _begin(self):
        """Returns the command, and the point at which a move is held, if one is."""
        if self.method == "waves" and self.choose.random() < 0.5:
            return self._begin_second_wave()
        moment = self.choose.choice([*(MOMENTS if self.method == "replay" else MOMENTS_OUTSIDE_REPLAY), *[None] * 5])
        if not moment:
            drain = self.scene.begin(*self.order)
            time.sleep(self.choose.uniform(0, 0.4))
            return drain, None
        self.scene.holds.arm(moment.point)
        drain = self.scene.begin(*self.order)
        return drain, moment.point if self._reaches(drain, moment.point) else None

    def _choose_blows(self, point):
        victims = self.scene.nodes.names + 3 * [self.source, self.destination]
        blows = [(fault, self.choose.choice(victims))
                 for fault in self.choose.sample(RandomFaults.PASSING, self.choose.randint(1, 2))]
        has_one_commit = self.kind == OWN and self.method in ("stop-and-copy", "pre-copy")
        mortal = [self.idle] + 3 * [self.destination] * bool(has_one_commit and point and point not in VOTE[2:])
        if self.nodes_may_die and self.choose.random() < 0.2:
            blows.append((self.choose.choice(RandomFaults.FATAL), self.choose.choice(mortal)))
        return blows

    def _drain_under_faults(self):
        drain, point = self._begin()
        self.tally["drains struck"] += drain.is_running()
        with RandomFaults(self.scene, self.choose) as faults:
            for fault, victim in self._choose_blows(point):
                print(f"  {time.time():.3f} {fault.__name__} {victim} at {point}")
                self.tally.update(["faults", f"fault {fault.__name__}"])
                fault(faults, victim)
            if point:
                self.scene.holds.release(point)
            time.sleep(self.choose.choice(OUTAGES_SECONDS))
        answer = drain.wait()
        (self.scene.ferry.root / LINK).unlink(missing_ok=True)
        return answer, faults.dead


def spare_the_disks(nodes):
    """Every drain would write out this machine's disks, and wait for whoever else fills them."""
    for name in nodes.names:
        nodes.network.hosts[name].shell("findmnt -rno TARGET -t ext4,xfs,btrfs | xargs -rn1 mount -o remount,bind,ro")


def check_logs(scene, disk, first_nodes):
    for rank, name in enumerate(first_nodes):
        ticks = scene.network.hosts[name].shell(f"cat {disk}/ticks/rank-{rank}.ticks").split()
        assert ticks and list(map(int, ticks)) == list(range(len(ticks)))
    for name in scene.nodes.names:
        assert not scene.network.hosts[name].shell(f"find {disk} -name '.ferry-*'")


def test_many_drains(ferry, stage, seed, request, record_property):
    """With every other seed no agent dies, so that a leak in one would add up."""
    (counts, kind, state), choose, tally = JOBS[11 * seed % len(JOBS)], random.Random(seed), collections.Counter()
    disk = ferry.make_directory(ferry.root / "disk")
    layout = f"-n {sum(counts)} --spares 2 --no-spread --bind-to none"
    layout += " --independent-ranks" * (kind == INDEPENDENT)
    traffic = UNEVEN_TRAFFIC + ["--state", state, "--rewrite", 0.01]
    methods = METHODS_OF_LARGE_RANKS if state == "17M" else METHODS
    timing = ["--ticks", disk / "ticks", "--silent-while", ferry.root / LINK, "--silent-rank", choose.randrange(2)]
    scene = stage(len(counts) + 2, layout, NODE_TIMEOUT, traffic, rate=40, slots=counts[0],
                  timing=timing, set_up=spare_the_disks, private_directory=None if kind == SHARED else disk)
    first_nodes = scene.trial.placement()
    placement, leaks = list(first_nodes), Leaks(scene)
    for number in range(1, request.config.getoption("drains_of_each_job") + 1):
        Drain(scene, choose, tally, kind, placement, methods, nodes_may_die=seed % 2).play()
        if number % 10 == 0:
            scene.trial.wait_for_progress()
            leaks.sample()
    tally["messages"] = scene.trial.finish()
    wait_until(lambda: not scene.nodes.guests(), "all but the agents to end")
    check_logs(scene, disk, first_nodes)
    logs = "".join(map(scene.log_of, scene.nodes.names))
    tally.update({f'"{line}"': logs.count(line) for line in ("the gate holds", "come back", "way back has failed")})
    record_property("levels", leaks.samples)
    leaks.check()
    record_property("tally", {**tally, "jobs": 1})
