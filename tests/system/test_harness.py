"""The queues and the file systems in which the tests themselves run."""

import os
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness.queues import Cost, Queue, plan_rounds


class Item:
    path = Path("test.py")

    def __init__(self, name, idle_cpus=None):
        self.name, self._mark = name, idle_cpus and SimpleNamespace(args=[idle_cpus])

    def get_closest_marker(self, _):
        return self._mark


def count_admitted(queue, idle_share):
    while queue.can_start(idle_share):
        item, weight = queue.pending.pop()
        queue.running[item] = weight
    return len(queue.running)


@pytest.mark.parametrize(("idle_share", "admitted"), [(0, 2), (1, 5)])
def test_a_queue_grows_only_while_cpus_are_idle(idle_share, admitted):
    assert count_admitted(Queue(2, 5, [(number, 1) for number in range(9)]), idle_share) == admitted


@pytest.mark.parametrize(("cpus", "admitted"), [(4, 1), (19, 1), (20, 2), (32, 3)])
def test_tests_that_need_idle_cpus_run_after_all_others_and_fit_the_machine(cpus, admitted):
    items = [Item("waits"), Item("computes"), *(Item(f"large{number}", 10) for number in range(5))]
    first, (large,) = plan_rounds(items, {"test.py::waits": Cost(60, 1)}, cpus)
    assert [[item.name for item, _ in queue.pending] for queue in first] == [["waits"], ["computes"]]
    assert count_admitted(large, idle_share=1) == admitted


def test_the_temporary_directory_is_the_tests_own(tmp_path):
    if os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("it needs root and loop devices")
    top = Path(tempfile.gettempdir())
    assert top.is_mount() and [top / tmp_path.relative_to(top).parts[0]] == list(top.iterdir())
