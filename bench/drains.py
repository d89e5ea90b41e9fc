"""What a drain costs. Each row alternates raw copies with jobs on fresh data."""

import concurrent.futures
import contextlib
import math
import random
import signal
import time

import progress
from harness import example
from testbed import HALOS
from watched_job import LAYOUT, RANKS_PER_NODE, WatchedJob

ATTEMPTS = 3
SHAM_SECONDS = 2  # that the job of the main row runs for during a drain
OCEAN_TRACERS = 166
OCEAN_OTHER_FIELDS = 14


def generator(*settings):
    def command(state_bytes):
        return [example("traffic"), "--state", state_bytes, "--seed", random.getrandbits(32),
                *HALOS, "--reduce-every", 2, *settings]
    return command


def ocean(state_bytes):
    cells = LAYOUT.ranks * state_bytes / 8 / (OCEAN_TRACERS + OCEAN_OTHER_FIELDS)
    return [example("ocean"), "--grid", math.isqrt(int(cells)), "--tracers", OCEAN_TRACERS,
            "--check-every", 1]


def rewriting(share):
    return generator("--rewrite", share)


# Steps short enough to time a resumption by, which still leave no page unchanged for long.
PEAK_TRAFFIC = generator("--rewrite", 0.002, "--wander", "--rate", "40K")


def trace(ends, commanded, returned, watched_until):
    """The steps round one drain, with its command at time 0."""
    margin = min(returned - commanded, watched_until - returned)
    return {"returned": returned - commanded,
            "ends": [round(end - commanded, 5) for end in ends
                     if commanded - margin <= end <= returned + margin]}


def drain_once(watched, slowed=contextlib.nullcontext()):
    with slowed:
        commanded = time.time()
        answers = []
        while not (answers and answers[-1].status == 0):
            assert len(answers) < ATTEMPTS, f"the drain failed {ATTEMPTS} times: {answers[-1]}"
            answers.append(watched.operate("drain", watched.source))
        returned = time.time()
    moves = [move for answer in answers for move in answer.json()["moves"]]
    sample = judge(watched, commanded, returned, moves)
    watched.job.ferry("undrain", watched.source).ok()
    watched.turn_round()
    return sample


def do_nothing(watched):
    """Whatever seems to be lost is the machine's own drift."""
    commanded = time.time()
    time.sleep(SHAM_SECONDS)
    return judge(watched, commanded, time.time(), moves=[])


def judge(watched, commanded, returned, moves):
    watched_until = watched.watch()
    ends, undisturbed = watched.ends(), watched.undisturbed_step
    lost, back = progress.lost_progress(ends, commanded, returned, watched_until, undisturbed)
    return {"seconds": lost, "rate_came_back": back, "command_seconds": returned - commanded,
            "longest_step_seconds": progress.longest_step(ends, commanded, returned),
            "undisturbed_step_seconds": undisturbed,
            "step_ratio": progress.mean_step(ends, returned, watched_until) / undisturbed,
            "aborted": sum(move["outcome"] != "committed" for move in moves),
            "bytes": sum(move["bytes"] for move in moves),
            "trace": trace(ends, commanded, returned, watched_until)}


def drain_slow_node(watched, testbed):
    drain = drain_once(watched, testbed.at_quarter_speed(watched.source))
    return {"seconds": drain["command_seconds"]}


def move_one_rank(watched, _):
    """The freeze as the rest of the job feels it, beside the freeze that ferry reports."""
    commanded = time.time()
    move, = watched.operate("move", LAYOUT.ranks - 1).ok().json()["moves"]
    returned = time.time()
    watched.job.wait_for(lambda: watched.ends()[-1] > returned, "the next step")
    watched.turn_round()
    return {"seconds": progress.longest_step(watched.ends(), commanded, returned),
            "reported_freeze_seconds": move["freeze_seconds"]}


def fail_destination(watched, testbed, fault, drained_bytes):
    """The time from a fault in mid-copy to the end of the job's next step."""
    threshold = testbed.received_bytes(watched.destination) + drained_bytes / 4

    def is_in_mid_copy():
        assert not drain.done(), f"the drain ended before the fault: {drain.result()}"
        is_stalled = time.time() - watched.ends()[-1] > 0.1
        return is_stalled and testbed.received_bytes(watched.destination) > threshold

    with concurrent.futures.ThreadPoolExecutor() as pool:
        drain = pool.submit(watched.operate, "drain", watched.source)
        watched.job.wait_for(is_in_mid_copy, "the copy")
        failed_at = fault(testbed, watched.destination)
        assert drain.result().status != 0, "the fault came too late for the drain"
    watched.watch()
    return {"seconds": next(end for end in watched.ends() if end > failed_at) - failed_at}


def kill(testbed, name):
    testbed.cluster.signal(name, signal.SIGKILL)
    return time.time()


def silence(testbed, name):
    testbed.network.isolate(name)
    return time.time()


def measure_series(testbed, settings, command, sample, count, moved_ranks=RANKS_PER_NODE):
    """Up to `count` samples, spread over the repeats, each repeat after a raw copy."""
    state_bytes = settings.state_mb * 10**6
    affordable = settings.wire_seconds // testbed.wire_seconds(moved_ranks * state_bytes)
    per_job = max(1, math.ceil(min(count, affordable) / settings.repeats))
    copies, samples = [], []
    for _ in range(settings.repeats):
        copies.append(testbed.raw_copy_seconds(moved_ranks * state_bytes, "host1", "host2"))
        watched = WatchedJob(testbed, command(state_bytes), settings.seconds)
        samples += [sample(watched, testbed) for _ in range(per_job)]
        watched.finish()
        testbed.network.heal()
        testbed.cluster.restart("host2")
    return {"raw_copy_seconds": copies, "samples": samples}


def loss_row(title, must, command, disturb=drain_once):
    def measure_loss(testbed, settings):
        series = measure_series(testbed, settings, command, lambda watched, _: disturb(watched),
                                settings.drains)
        worst = max(series["samples"], key=lambda sample: sample["seconds"])
        traces = [sample.pop("trace") for sample in series["samples"]]
        return {"kind": "loss", "title": title, "must": must, **series,
                "trace": traces[series["samples"].index(worst)]}
    return measure_loss


def freeze_row(testbed, settings):
    return {"kind": "delay", "title": "Longest step while a rank that writes almost nothing moves",
            "must": "0.010 s at the 99th percentile",
            **measure_series(testbed, settings, generator("--rewrite", 0.00001, "--rate", "40K"),
                             move_one_rank, settings.moves, moved_ranks=1)}


def slow_node_row(testbed, settings):
    return {"kind": "delay", "title": "Command to empty node, at a quarter of its speed",
            "must": "120 s", **measure_series(testbed, settings, rewriting(1), drain_slow_node, 1)}


def fault_row(what, must, fault):
    def measure_fault(testbed, settings):
        def sample(watched, _):
            return fail_destination(watched, testbed, fault,
                                    RANKS_PER_NODE * settings.state_mb * 10**6)
        return {"kind": "delay", "title": f"Destination {what} in mid-copy, until the job runs",
                "must": must, **measure_series(testbed, settings, PEAK_TRAFFIC, sample, 1)}
    return measure_fault


ROWS = {
    "main": loss_row("Incompressible, all rewritten", "1.05 T + 0.1 s", rewriting(1)),
    "sham": loss_row("The same job, but no drain", "0", rewriting(1), do_nothing),
    "half": loss_row("Half rewritten", "0.6 T", rewriting(0.5)),
    "tenth": loss_row("A tenth rewritten", "0.15 T", rewriting(0.1)),
    "smooth": loss_row("Ocean model, all rewritten", "0.8 T", ocean),
    "freeze": freeze_row,
    "slow-node": slow_node_row,
    "dies": fault_row("dies", "0.1 s", kill),
    "goes-silent": fault_row("goes silent", "3 s", silence),
}


def measure(row, testbed, settings):
    return [ROWS[row](testbed, settings)]
