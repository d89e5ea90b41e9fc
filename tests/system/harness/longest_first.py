"""A pytest plug-in: hands the tests to the workers one at a time, longest first, and records their durations.

tests/durations has the order. Each run leaves its own figures in BUILD/durations, in the same form.
"""

import collections

from xdist.scheduler import LoadScheduling

from .paths import BUILD, SOURCE

SECONDS_OF_NEW_TEST = 20
measured = collections.Counter()


def name_of(node_id):
    """The same whichever directory pytest takes for its root."""
    path, _, test = node_id.partition("::")
    return f"{path.rpartition('/')[2]}::{test}"


def read_durations():
    lines = (line.split(" ", 1) for line in (SOURCE / "tests/durations").read_text().splitlines())
    return {name: float(seconds) for seconds, name in lines}


class LongestFirst(LoadScheduling):
    """A worker starts a test only once it knows the next, so each holds two."""

    def schedule(self):
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            known = read_durations()
            seconds = [known.get(name_of(node_id), SECONDS_OF_NEW_TEST) for node_id in self.collection]
            self.pending[:] = sorted(range(len(seconds)), key=seconds.__getitem__, reverse=True)
            for node in self.nodes:
                self._send_tests(node, 1)
        # In reverse, so that the longest test is followed by the shortest of the second round.
        for node in reversed(self.nodes):
            self.check_schedule(node)

    def check_schedule(self, node, duration=0):
        if node.shutting_down:
            return
        self._send_tests(node, 2 - len(self.node2pending[node]))
        if not self.pending:
            node.shutdown()


def pytest_xdist_make_scheduler(config, log):
    return LongestFirst(config, log)


def pytest_runtest_logreport(report):
    measured[name_of(report.nodeid)] += report.duration


def pytest_terminal_summary():
    (BUILD / "durations").write_text("".join(f"{measured[name]:.0f} {name}\n" for name in sorted(measured)))
