"""Jobs on hosts in network namespaces, which need root."""

import time

import nemesis
from harness import Cluster
from operators import drain_and_undrain, move, signal_pids, watch

from .endurance import endure


def _start_on_cluster(session, *options, count=5, shared=None, **how):
    session.cluster = cluster = session.ferry.own(Cluster(session.ferry, count, max(16, session.record.ranks)))
    session.nodes = cluster.names
    session.record.shares_a_file = session.dice.random() < 0.5 if shared is None else shared
    if not session.record.shares_a_file:
        for name in cluster.names:
            cluster.network.make_private(name, session.ferry.directory)
        # Ranks that have one local working directory are parted and joined at random.
        # A rank would then be refused for the old copies that its departed neighbours have left.
        options = (*options, "--accept", "local-sharing,local-files")
    session.start("--spares", 1, *options, **how)


def weather(session, seconds, *more, shared=None):
    """Hosts in namespaces, often with no shared files: cuts, resets, pauses and reboots."""
    _start_on_cluster(session, count=session.dice.choice((2, 3, 5, 5)), shared=shared)
    faults = nemesis.Weather(session.cluster)
    endure(session, 2 * seconds, move, drain_and_undrain, watch, faults.break_network,
            faults.pause_node, faults.reset_connections, faults.reboot_drained_node, *more)


def crowd(session, seconds):
    """The same weather, while every pair of ranks talks and none has descriptors for all its peers."""
    record = session.record
    record.ranks, record.megabytes, record.descriptors, record.habits = 24, 2, 54, ["every-pair"]
    weather(session, seconds)


def locks_in_weather(session, seconds):
    """The same weather, while ranks compete for file locks and get signals at their pids."""
    session.record.megabytes, session.record.habits = 8, ["locks"]
    weather(session, seconds, move, signal_pids, shared=True)


def twins(session, seconds):
    """The same weather, while every move has a twin, and one thread calls MPI so that it can follow."""
    session.record.replays, session.record.habits = True, ["one-thread"]
    weather(session, seconds)


def local_disks(session, seconds):
    """No files are shared. Others take the names of arriving files, and drained nodes are rebooted."""
    session.record.megabytes = 8
    _start_on_cluster(session, count=4, shared=False)
    faults = nemesis.Weather(session.cluster)
    endure(session, seconds, move, move, drain_and_undrain, nemesis.take_file_name,
           nemesis.take_file_name, faults.reset_connections, faults.reboot_drained_node)


def hangups(session, seconds):
    """Commands keep losing their connections, as do ranks that flood each other with tiny messages."""
    session.record.megabytes, session.record.habits = 8, ["floods", "one-thread"]
    _start_on_cluster(session, count=3, pause=0)
    faults = nemesis.Weather(session.cluster)
    endure(session, seconds, move, move, drain_and_undrain, faults.hang_up_on_commands,
           faults.reset_connections)


def blackout(session, _):
    """The source of a move loses power in silence."""
    session.record.fate = "stop"
    _start_on_cluster(session, "--node-timeout", 5)
    session.wait_under_way()
    victim = session.dice.choice(session.ask("status")["ranks"])["node"]
    session.ask("drain", victim, "--no-wait", "--bandwidth", "0.2MB/s", due=0)
    time.sleep(session.dice.uniform(0, 1))
    session.note_loss(victim)
    session.cluster.power_off(victim)


def _stop_whole_job_on(session, node):
    """A node that has every rank has lost only its launcher, and the job rightly goes on there."""
    status = session.cluster.command("status", "--json", on=node)
    places = [rank["node"] for rank in status.json()["ranks"]] if status.status == 0 else []
    if places == [node] * session.record.ranks:
        session.note_fault("stopped on its only node", node)
        session.cluster.command("stop", on=node)  # exits with 1, as it cannot ask the other agents


def exile(session, _):
    """A node is cut off for good while ranks move. It must tidy up unasked, unless it has them all."""
    session.record.fate = "either"
    _start_on_cluster(session, "--node-timeout", 5)
    session.wait_under_way()
    session.keep(move, move, drain_and_undrain)
    time.sleep(session.dice.uniform(0.3, 2))
    victim = session.dice.choice(session.nodes)
    session.note_fault("lose touch", victim)
    session.cluster.network.isolate(victim, hearing=session.dice.random() < 0.3)
    session.stop()
    if f"with ranks 0-{session.record.ranks - 1}" in session.launcher.wait().stderr:
        _stop_whole_job_on(session, victim)


def _move_uninvolved_rank(session, dice):
    session.ask("move", dice.randrange(2, session.record.ranks), "--to", dice.choice(session.nodes))


def _part_two_neighbours(session):
    """Puts ranks 0 and 1 on two nodes, and returns these."""
    pair = session.dice.sample(session.nodes, 2)
    for rank, node in enumerate(pair):
        session.ask("move", rank, "--to", node, due=0)
    return pair


def narrows(session, seconds):
    """Amid moves, one node's port begins to lose large packets, and is never mended."""
    _start_on_cluster(session, count=3)
    session.wait_under_way()
    victim, _ = _part_two_neighbours(session)
    session.keep(_move_uninvolved_rank, watch)
    time.sleep(session.dice.uniform(0, 1))
    session.note_fault("large packets lost", victim)
    session.cluster.network.shrink_port(victim, 1000)
    session.launcher.wait_for_output(" step ", session.launcher.stdout.count(" step ") + 200)
    endure(session, seconds, move, drain_and_undrain)


def rift(session, _):
    """Two nodes whose ranks talk are cut apart for good, in or between the moves of others."""
    session.record.fate = "stop"
    _start_on_cluster(session, "--node-timeout", 5)
    session.wait_under_way()
    one, other = _part_two_neighbours(session)
    session.keep(_move_uninvolved_rank, watch)
    time.sleep(session.dice.uniform(0, 1))
    session.note_fault("lasting cut", f"{one} {other}")
    session.cluster.network.cut([one], [other])
    if session.dice.random() < 0.5:
        session.cluster.network.cut([other], [one])
    time.sleep(session.dice.uniform(0, 1))
    session.dismiss_actors()
