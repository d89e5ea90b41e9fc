"""Two ranks that share a local file are drained, while the vote of one is held and suffers a fault.

A sample runs by default, and all cases with --whole-matrix.
"""

import itertools
import signal
import time

from faults.moments import VOTE, Moment
from harness import FERRY
from harness.own_disks import hosts  # noqa: F401
from harness.processes import processes_with, send_signal
from harness.steps import Steps

SOURCE, DESTINATION, WITNESS = "host0", "host1", "host2"
OUTAGE_SECONDS = 4  # longer than a source waits for a silent destination

EXCHANGE = """
count += 1
if rank == 0: print(count, file=open('box', 'w'))
barrier()
if rank == 1: assert open('box').read() == f'{count}\\n', 'the ranks are parted'
barrier()"""
PROGRAM = ["count = 0; own = open(f'own{rank}', 'w')" + EXCHANGE,
           "while not MPI.COMM_WORLD.bcast(os.path.exists(sys.argv[1] + '/stop')):\n    time.sleep(0.005)"
           + EXCHANGE.replace("\n", "\n    "),
           EXCHANGE]


def kill_new_process(hosts, _job, rank):
    send_signal(set(processes_with("FERRY_RANK", rank)) & set(hosts.network.processes(DESTINATION)),
                signal.SIGKILL)


def cancel(hosts, job, _rank):
    hosts.ferry.spawn(FERRY, "cancel", SOURCE, inside=job.inside)
    time.sleep(0.5)


# These fail the held move for certain, and so must come before its grant.
ABORTS = {
    "kill": kill_new_process,
    "file lost": lambda hosts, _job, rank: hosts.shell(DESTINATION, f"rm .ferry-store-*/tree/own{rank}"),
}
OUTAGES = {
    "pause": lambda hosts, *_: hosts.pause(DESTINATION),
    "partition": lambda hosts, *_: hosts.network.isolate(DESTINATION),
    "one way": lambda hosts, *_: hosts.network.isolate(DESTINATION, hearing=True),
    "ends cut apart": lambda hosts, *_: hosts.network.cut([SOURCE, DESTINATION], [SOURCE, DESTINATION]),
}
FAULTS = {
    **ABORTS, **OUTAGES,
    "reset": lambda hosts, *_: hosts.network.reset_connections(DESTINATION),
    "lost witness": lambda hosts, *_: hosts.power_off(WITNESS),
    "cancel": cancel,
    "slow vote": lambda *_: time.sleep(12),  # longer than a source waits for the result
}

WHOLE = [(point, fault) for point, fault in itertools.product(VOTE, FAULTS)
         if fault not in ABORTS or not Moment.at(point).may_be_granted]
SAMPLE = [*(("destination.request", fault) for fault in FAULTS), ("destination.commit", "kill"),
          ("source.commit", "file lost"), ("destination.resume", "partition")]


def pytest_generate_tests(metafunc):
    metafunc.parametrize("point, fault", WHOLE if metafunc.config.getoption("whole_matrix") else SAMPLE)


def test_a_group_commits_together_or_not_at_all(ferry, hosts, point, fault):
    steps = Steps(ferry, hosts, *PROGRAM, ranks=2)
    steps.begin_next()
    hosts.holds.arm(point)
    drain = ferry.spawn(FERRY, "drain", "--json", SOURCE, "--to", DESTINATION, inside=steps.job.inside)
    FAULTS[fault](hosts, steps.job, hosts.holds.wait(point)["rank"])
    hosts.holds.release(point)
    if fault in OUTAGES:
        time.sleep(OUTAGE_SECONDS)
        hosts.network.heal()
        hosts.resume(DESTINATION)
    first_attempts = [move["outcome"] for move in drain.wait().json()["moves"][:2]]
    assert first_attempts in ([["aborted"] * 2] if fault in ABORTS else [["aborted"] * 2, ["committed"] * 2])
    assert steps.job.rank(0)["node"] == steps.job.rank(1)["node"]
    (ferry.root / "stop").touch()
    steps.finish()
