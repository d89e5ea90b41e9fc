"""The course of a job that must come through its trouble."""

import time

from operators import signal_ranks, type_input, wait_for_input


def _visit_every_node(session):
    """Once the trouble is over each node has room for the whole job: no slot stays booked."""
    everyone = f"0-{session.record.ranks - 1}"
    for node in session.nodes:
        session.launcher.wait_for(
            lambda: session.ask("undrain", node) and session.ask("move", everyone, "--to", node),
            f"{node} to take ranks again")


def endure(session, seconds, *actions):
    session.wait_under_way()
    session.keep(*actions, signal_ranks, type_input)
    time.sleep(seconds)
    session.dismiss_actors()
    if not session.record.orderly:
        _visit_every_node(session)
    wait_for_input(session)
    session.stop()
