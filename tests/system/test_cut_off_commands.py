"""A command that loses its connection to a source gives its order once, and tells the truth."""

import signal

import pytest

from harness import wait_until

LAYOUT = 3, "-n 4 --spares 1", 60  # ranks 2 and 3 are on host1
ORDERS = pytest.mark.parametrize("order", [["move", 2, 3], ["drain", "host1"]], ids=["move", "drain"])


def arrivals(command):
    return sorted((move["rank"], move["to"], move["outcome"]) for move in command.json()["moves"])


def cut_off_until_done(scene, order):
    """The order is carried out while its command stands still, with its connection broken."""
    command, _ = scene.hold_at("source.prepare", *order, "--to", "host2")
    command.process.send_signal(signal.SIGSTOP)
    scene.network.reset_connections("desk")
    scene.holds.release("source.prepare")
    wait_until(lambda: scene.command("history").stdout.count('"committed"') == 2, "both moves")
    if "drain" in order:
        wait_until(lambda: scene.node("host1")["state"] == "drained", "the drain to end")
    return command


@ORDERS
def test_the_answer_lists_what_was_done_meanwhile(stage, order):
    scene = stage(*LAYOUT)
    command = cut_off_until_done(scene, order)
    command.process.send_signal(signal.SIGCONT)
    assert arrivals(command.wait().ok()) == [(2, "host2", "committed"), (3, "host2", "committed")]
    scene.finish()


@ORDERS
def test_an_order_is_not_carried_out_again_after_it_was_undone(stage, order):
    scene = stage(*LAYOUT)
    command = cut_off_until_done(scene, order)
    scene.command("undrain", "host1").ok()
    scene.command("move", 2, "--to", "host1").ok()
    command.process.send_signal(signal.SIGCONT)
    assert command.wait().status == (1 if "drain" in order else 0)  # host1 must not lose power
    assert scene.node_of(2) == "host1"
    scene.finish()


def test_a_command_that_stays_cut_off_says_that_it_does_not_know(stage):
    scene = stage(*LAYOUT)
    command, _ = scene.hold_at("source.prepare", "move", 2, "--to", "host2")
    scene.network.cut(["desk"], ["host1"])
    scene.network.cut(["host1"], ["desk"])
    scene.holds.release("source.prepare")
    answer = command.wait()
    assert (answer.status, answer.json()["unanswered"]) == (1, ["host1"])
    assert "may have moved" in answer.json()["error"] and scene.node_of(2) == "host2"
    scene.finish()
