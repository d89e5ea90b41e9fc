"""What a drain costs. Each job has fresh data, and follows a raw copy."""

import concurrent.futures
import contextlib
import math
import random
import re
import signal
import time
from bisect import bisect
from collections import Counter
from datetime import datetime

import phases
import progress
from harness import example
from harness.processes import send_signal
from rows import NEIGHBOURS, ROWS
from testbed import LONGEST_RUN_SECONDS, reported
from watched_job import WatchedJob

ATTEMPTS = 3
PLANTED_PAUSE_SECONDS = 0.025
TRACE_BAR_SECONDS = 0.35


class Trial:
    """One job, what is done to it, and the records of that."""

    def __init__(self, testbed, row, seed, settings, record):
        self.testbed, self.row, self.settings, self.record = testbed, row, settings, record
        rank_bytes = row.nodes.rank_bytes(settings.state_mb)
        self.node_bytes = row.nodes.movers * rank_bytes
        if not row.chooses_own_size:
            self._copy_raw()
        self.watched = WatchedJob(testbed, row, row.command(row.nodes, rank_bytes, seed), settings)
        testbed.fill_memory()
        record("job", self.watched.first_step)
        self._usual = self.watched.first_step  # as the last measurement took it
        self.log = []  # what the drained agent wrote in the last drain
        self.phases = []  # where the time of each drain went

    def _copy_raw(self):
        """A partial copy is short enough for a hiccup to spoil it, so it is made twice."""
        if self.row.disturbance != "drain":
            return
        share = self.settings.copy_share
        self.record("copy", min(self.testbed.raw_copy_seconds(self.node_bytes, "host1", "host2", share)
                                for _ in range(1 if share == 1 else 2)))

    def finish(self, seed):
        run = self.watched.finish()
        self.record("answer", self.settings.state_mb, seed, reported(run, "steps"),
                    reported(run, "digest"))
        if waiting := re.search(r"spent (\d+)% of its median step in MPI", run.stderr):
            self.record("waiting", waiting[1])
        if self.row.chooses_own_size:
            self._copy_raw()

    def measure(self, disturb, is_sham=False):
        """Returns the fields of a loss, and when the disturbance began and ended."""
        watched = self.watched
        self._usual = usual = watched.undisturbed_step()
        commanded = time.time()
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
        log_start = len(self.testbed.log_of(watched.sources[0]))
        if self.row.chooses_own_size:
            self.node_bytes = watched.anonymous_bytes(watched.sources[0])

        agents = [self.testbed.cluster.agents[name].pid for name in (watched.sources[0], watched.destinations[0])]
        agent_seconds = []

        def until_it_succeeds():
            before = list(map(phases.cpu_seconds, agents))
            handicap = getattr(self.testbed, self.row.handicap) if self.row.handicap else contextlib.nullcontext
            with handicap(watched.sources[0]):
                while not (answers and answers[-1].status == 0):
                    assert len(answers) < ATTEMPTS, f"{ATTEMPTS} drains failed: {answers[-1]}"
                    answers.append(watched.drain())
            agent_seconds.extend(phases.cpu_seconds(pid) - earlier for pid, earlier in zip(agents, before))
            return time.time()

        loss, commanded, returned = self.measure(until_it_succeeds)
        self._record_drain(loss, commanded, returned,
                           [move for answer in answers for move in answer.json()["moves"]])
        ends = watched.ends()
        self.log = [with_loss(line, ends, commanded, self._usual)
                    for line in self.testbed.log_of(watched.sources[0])[log_start:]]
        self.phases.append(phases.describe(
            self.log, commanded, loss[0], lambda moment: progress.lost_by(ends, commanded, moment, self._usual),
            agent_seconds))
        for source in watched.sources:
            watched.job.ferry("undrain", source).ok()
        watched.turn_round()
        lost, _, stall, *_ = loss
        return lost, max(0, returned - commanded - stall), trace(watched.ends(), commanded, returned)

    def _record_drain(self, loss, commanded, returned, moves):
        stalls = progress.stalls(self.watched.ends(), commanded, returned, self._usual)
        sent, predicted = (sum(move.get(field, 0) for move in moves) / 1e9
                           for field in ("bytes", "predicted_bytes"))
        self.record("drain", *loss, returned - commanded,
                    sum(move["outcome"] != "committed" for move in moves), sent,
                    self.row.nodes.drained * self.node_bytes / 1e9, predicted,
                    len(stalls), float(sum(stalls)))
        methods = Counter(move.get("method", "unnamed") for move in moves)
        self.record("methods", *(f"{count}x{method}" for method, count in sorted(methods.items())))
        if self.row.tuning_steps:
            self.record("rate", round(NEIGHBOURS / self._usual))

    def sham(self, seconds):
        """Whatever seems to be lost is the machine's own drift."""
        def do_nothing():
            time.sleep(seconds)
            return time.time()
        self.record("sham", *self.measure(do_nothing, is_sham=True)[0])


def with_loss(line: str, ends: list[float], commanded: float, usual_step: float) -> str:
    """Puts the seconds that the job had lost by then before the text of a log's line."""
    if not re.match(r"\d{4}-", line):
        return line
    *heading, text = line.split(maxsplit=3)
    lost = progress.lost_by(ends, commanded, datetime.fromisoformat(heading[0]).timestamp(), usual_step)
    return " ".join([*heading, f"({lost:.2f})", text])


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
    with trial.testbed.at_quarter_speed(watched.sources[0]):
        commanded = time.time()
        watched.drain().ok()
        trial.record("delay", time.time() - commanded)
    watched.watch()


def move_one_rank(trial, count):
    """The freeze as the rest of the job feels it, beside the freeze that ferry reports."""
    watched = trial.watched
    for _ in range(count):
        commanded = time.time()
        move, = watched.operate("move", trial.row.nodes.ranks - 1).ok().json()["moves"]
        returned = time.time()
        watched.job.wait_for(lambda: watched.ends()[-1] > returned, "the next step")
        watched.turn_round()
        trial.record("freeze", round(progress.longest_step(watched.ends(), commanded, returned), 4),
                     round(float(move["freeze_seconds"]), 4))


def fail_destination(fault):
    """The time from a fault in mid-copy to the end of the job's next step."""
    def disturb(trial, _):
        watched, testbed = trial.watched, trial.testbed
        destination, = watched.destinations
        threshold = testbed.received_bytes(destination) + trial.settings.state_mb * 10**6

        def is_in_mid_copy():
            assert not drain.done(), f"the drain ended before the fault: {drain.result()}"
            is_stalled = time.time() - watched.ends()[-1] > 0.1
            return is_stalled and testbed.received_bytes(destination) > threshold

        with concurrent.futures.ThreadPoolExecutor() as pool:
            drain = pool.submit(watched.drain)
            watched.job.wait_for(is_in_mid_copy, "the copy")
            failed_at = fault(testbed, destination)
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


DISTURBANCES = {"drain": drain_to_and_fro, "pause": plant_losses, "move": move_one_rank,
                "drain slow node": drain_slow_node, "kill": fail_destination(kill),
                "silence": fail_destination(silence)}


def samples_per_job(name, contestant, testbed, settings):
    moved_bytes = (1 if name == "freeze" else ROWS[name].nodes.size) * settings.state_mb * 1e6
    wanted = (settings.baseline_drains if contestant != "ferry"
              else settings.moves if name == "freeze" else settings.drains)
    wire_seconds = testbed.wire_seconds(moved_bytes)
    affordable = settings.wire_seconds // wire_seconds if wire_seconds else wanted
    return max(1, math.ceil(min(wanted, affordable) / settings.repeats))


def run_job(name, testbed, count, settings, record):
    row, seed = ROWS[name], random.getrandbits(32)
    trial = Trial(testbed, row, seed, settings, record)
    DISTURBANCES[row.disturbance](trial, count)
    trial.finish(seed)
    testbed.network.heal()
    testbed.cluster.restart("host2")
    return trial


def measure(name, testbeds, settings, recorder):
    for _ in range(settings.repeats):
        for contestant, testbed in testbeds.items():
            count = samples_per_job(name, contestant, testbed, settings)
            trial = run_job(name, testbed, count, settings, recorder(name, contestant))
            if contestant == "ferry" and settings.log is not None:
                (settings.out / f"{name}.log").write_text("\n".join([*trial.log, ""]))
            if contestant == "ferry" and settings.phases:
                with (settings.out / f"{name}.phases").open("a") as file:
                    file.writelines(f"{line}\n" for line in trial.phases)


def is_right(name, answer, ferry):
    """Whether an undisturbed run on plain mpirun has that digest."""
    row = ROWS[name]
    command = row.command(row.nodes, row.nodes.rank_bytes(int(answer.state_mb)), answer.seed)
    hurry = ["--digest-only"] if command[0] == example("traffic") else []
    run = ferry.mpirun("-n", row.nodes.ranks, *command, *hurry, "--steps", answer.steps,
                       timeout=LONGEST_RUN_SECONDS).ok()
    return reported(run, "digest") == answer.digest
