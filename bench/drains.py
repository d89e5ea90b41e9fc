"""What a drain costs. Each job has fresh data, and follows a raw copy."""

import concurrent.futures
import math
import random
import signal
import time
from bisect import bisect
from dataclasses import dataclass
from typing import Callable

import progress
from harness import example
from harness.processes import send_signal
from testbed import HALOS, LONGEST_RUN_SECONDS, reported
from watched_job import LAYOUT, RANKS_PER_NODE, WatchedJob

ATTEMPTS = 3
OCEAN_TRACERS = 166
OCEAN_OTHER_FIELDS = 14
# A step of 0.4 s for 1.5 GB. journal/measuring.md says why memory must not set the pace.
BYTES_PER_DIVISION = 16
PLANTED_PAUSE_SECONDS = 0.025
TRACE_BAR_SECONDS = 0.35


def generator(*settings):
    def command(state_bytes, seed):
        return [example("traffic"), "--state", state_bytes, "--seed", seed, *HALOS,
                "--reduce-every", 2, *settings]
    return command


def steady(share):
    """The ranks that stay put divide as much as the others, but keep off the memory bus."""
    def command(state_bytes, seed):
        return generator("--rewrite", share, "--heavy-ranks", RANKS_PER_NODE, "--heavy-state", "1M",
                         "--divisions", share * state_bytes / BYTES_PER_DIVISION)(state_bytes, seed)
    return command


def ocean(state_bytes, _):
    cells = LAYOUT.ranks * state_bytes / 8 / (OCEAN_TRACERS + OCEAN_OTHER_FIELDS)
    return [example("ocean"), "--grid", math.isqrt(int(cells)), "--tracers", OCEAN_TRACERS,
            "--check-every", 1]


# Steps short enough to time a resumption by, which still leave no page unchanged for long.
PEAK_TRAFFIC = generator("--rewrite", 0.002, "--wander", "--rate", "40K")


class Trial:
    """One job, what is done to it, and the records of that."""

    def __init__(self, testbed, command, settings, record):
        self.testbed, self.settings, self.record = testbed, settings, record
        self.watched = WatchedJob(testbed, command, settings.seconds)
        record("job", self.watched.first_step)

    def measure(self, disturb, is_sham=False):
        """Returns the fields of a loss, and when the disturbance began and ended."""
        watched = self.watched
        usual, commanded = watched.undisturbed_step(), time.time()
        returned = disturb()
        until = watched.watch_until_back(returned, usual, was_disturbed=not is_sham)
        ends = watched.ends()
        (lost, back), (lost_against_start, _) = (
            progress.lost_progress(ends, commanded, returned, until, step)
            for step in (usual, watched.first_step))
        loss = [round(lost, 3), round(lost_against_start, 3),
                round(progress.longest_step(ends, commanded, returned) - usual, 3),
                progress.mean_step(ends, returned, until) / usual, int(back)]
        return loss, commanded, returned

    def drain(self):
        """Records it, and returns its loss, the seconds that the job ran in it, and its trace."""
        watched, answers = self.watched, []

        def until_it_succeeds():
            while not (answers and answers[-1].status == 0):
                assert len(answers) < ATTEMPTS, f"{ATTEMPTS} drains failed: {answers[-1]}"
                answers.append(watched.operate("drain", watched.source))
            return time.time()

        loss, commanded, returned = self.measure(until_it_succeeds)
        moves = [move for answer in answers for move in answer.json()["moves"]]
        self.record("drain", *loss, returned - commanded,
                    sum(move["outcome"] != "committed" for move in moves),
                    round(sum(move["bytes"] for move in moves) / 1e9, 2))
        watched.job.ferry("undrain", watched.source).ok()
        watched.turn_round()
        lost, _, stall, *_ = loss
        return lost, max(0, returned - commanded - stall), trace(watched.ends(), commanded, returned)

    def sham(self, seconds):
        """Whatever seems to be lost is the machine's own drift."""
        def do_nothing():
            time.sleep(seconds)
            return time.time()
        self.record("sham", *self.measure(do_nothing, is_sham=True)[0])


def trace(ends, commanded, returned):
    """In ms after the command: its return, the first bar's start, and each bar's steps and length."""
    part = ends[max(0, bisect(ends, commanded - 2) - 1):bisect(ends, returned + 2) + 1]
    bars, first = [], 0
    for last in range(1, len(part)):
        if last + 1 == len(part) or part[last + 1] - part[first] > TRACE_BAR_SECONDS:
            bars += [last - first, round(1e3 * (part[last] - part[first]))]
            first = last
    return [round(1e3 * (returned - commanded)), round(1e3 * (part[0] - commanded)), *bars]


def drain_to_and_fro(trial, count):
    """A sham lasts as long as the job ran during the drain before it."""
    drains = []
    for number in range(1, count + 1):
        lost, running_seconds, steps = trial.drain()
        drains.append((lost, steps))
        if number % trial.settings.sham_every == 0:
            trial.sham(running_seconds)
    lost, steps = max(drains)
    trial.record("trace", lost, *steps)


def plant_losses(trial, count):
    """No drain, but pauses of 0.1 s in all before the command "returns", and of 0.2 s after."""
    def pause(times, gap_seconds):
        for _ in range(times):
            send_signal(ranks, signal.SIGSTOP)
            time.sleep(PLANTED_PAUSE_SECONDS)
            send_signal(ranks, signal.SIGCONT)
            time.sleep(gap_seconds)

    def disturb():
        pause(4, gap_seconds=0.4)
        returned = time.time()
        pause(8, gap_seconds=0.1)
        return returned

    ranks = trial.testbed.processes_named("traffic")
    for _ in range(count):
        trial.record("sham", *trial.measure(disturb)[0])


def drain_slow_node(trial, _):
    watched = trial.watched
    with trial.testbed.at_quarter_speed(watched.source):
        commanded = time.time()
        watched.operate("drain", watched.source).ok()
        trial.record("delay", time.time() - commanded)
    watched.watch()


def move_one_rank(trial, count):
    """The freeze as the rest of the job feels it, beside the freeze that ferry reports."""
    watched = trial.watched
    for _ in range(count):
        commanded = time.time()
        move, = watched.operate("move", LAYOUT.ranks - 1).ok().json()["moves"]
        returned = time.time()
        watched.job.wait_for(lambda: watched.ends()[-1] > returned, "the next step")
        watched.turn_round()
        trial.record("freeze", round(progress.longest_step(watched.ends(), commanded, returned), 4),
                     round(float(move["freeze_seconds"]), 4))


def fail_destination(fault):
    """The time from a fault in mid-copy to the end of the job's next step."""
    def disturb(trial, _):
        watched, testbed = trial.watched, trial.testbed
        threshold = testbed.received_bytes(watched.destination) + trial.settings.state_mb * 10**6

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
        trial.record("delay", next(end for end in watched.ends() if end > failed_at) - failed_at)
    return disturb


def kill(testbed, name):
    testbed.cluster.signal(name, signal.SIGKILL)
    return time.time()


def silence(testbed, name):
    testbed.network.isolate(name)
    return time.time()


@dataclass
class Row:
    title: str
    must: str
    command: Callable  # of the bytes of state and a seed
    disturb: Callable = drain_to_and_fro  # of a Trial and a count


ROWS = {
    "main": Row("All rewritten", "1.05 T + 0.1 s", steady(1)),
    "half": Row("Half rewritten", "0.6 T", steady(0.5)),
    "tenth": Row("A tenth rewritten", "0.15 T", steady(0.1)),
    "smooth": Row("Ocean model", "0.8 T", ocean),
    "streaming": Row("All rewritten, at the pace of memory", "1.05 T + 0.1 s",
                     generator("--rewrite", 1)),
    "planted": Row("No drain, but pauses of 0.3 s in all", "0.3 s", steady(1), plant_losses),
    "freeze": Row("Longest step while a rank that writes almost nothing moves",
                  "0.010 s at the 99th percentile",
                  generator("--rewrite", 0.00001, "--rate", "40K"), move_one_rank),
    "slow-node": Row("Command to empty node, at a quarter of its speed", "120 s", steady(1),
                     drain_slow_node),
    "dies": Row("Destination dies in mid-copy, until the job runs", "0.1 s", PEAK_TRAFFIC,
                fail_destination(kill)),
    "goes-silent": Row("Destination goes silent in mid-copy, until the job runs", "3 s",
                       PEAK_TRAFFIC, fail_destination(silence)),
}


def samples_per_job(name, contestant, testbed, settings):
    moved_ranks = 1 if name == "freeze" else RANKS_PER_NODE
    wanted = (settings.baseline_drains if contestant == "baseline"
              else settings.moves if name == "freeze" else settings.drains)
    affordable = settings.wire_seconds // testbed.wire_seconds(moved_ranks * settings.state_mb * 1e6)
    return max(1, math.ceil(min(wanted, affordable) / settings.repeats))


def run_job(name, testbed, count, settings, record):
    row, state_bytes, seed = ROWS[name], settings.state_mb * 10**6, random.getrandbits(32)
    if row.disturb is drain_to_and_fro:
        record("copy", testbed.raw_copy_seconds(RANKS_PER_NODE * state_bytes, "host1", "host2"))
    trial = Trial(testbed, row.command(state_bytes, seed), settings, record)
    row.disturb(trial, count)
    run = trial.watched.finish()
    record("answer", settings.state_mb, seed, reported(run, "steps"), reported(run, "digest"))
    testbed.network.heal()
    testbed.cluster.restart("host2")


def measure(name, testbeds, settings, recorder):
    for _ in range(settings.repeats):
        for contestant, testbed in testbeds.items():
            run_job(name, testbed, samples_per_job(name, contestant, testbed, settings), settings,
                    recorder(name, contestant))


def is_right(name, answer, ferry):
    """Whether an undisturbed run on plain mpirun has that digest."""
    command = ROWS[name].command(int(answer.state_mb) * 10**6, answer.seed)
    hurry = ["--divisions", 0] if "--divisions" in command else []
    run = ferry.mpirun("-n", LAYOUT.ranks, *command, *hurry, "--steps", answer.steps,
                       timeout=LONGEST_RUN_SECONDS).ok()
    return reported(run, "digest") == answer.digest
