"""Operators who give one order after another, with no rest."""

import signal
import time

LONG_TIMEOUT = 60  # seconds; it outwaits every child


def _some(rng, things, most):
    return rng.sample(list(things), rng.randint(1, min(most, len(things))))


def _method(job):
    return ["--method", job.plan["methods"][0]] if job.plan["methods"][0] else []


def _terms(rng):
    """Often none; else such that the move is slow, or is called off at any instant."""
    return rng.choice([
        [], [], [], [], ["--dry-run"], ["--timeout", f"{rng.uniform(0.005, 0.4):.3f}"],
        ["--bandwidth", f"{rng.randint(100, 400)}MB/s"],
        ["--bandwidth", "20MB/s", "--timeout", f"{rng.uniform(0.1, 1):.3f}"]])


def _move(job, rng, ranks, *terms, **how):
    job.command("move", *ranks, "--to", rng.choice(job.nodes), *terms, *_method(job), **how)


def _drain(job, rng, *terms, **how):
    names = _some(rng, job.nodes, 2)
    others = [name for name in job.nodes if name not in names]
    targets = ["--to", ",".join(_some(rng, others, 2))] if others and rng.random() < 0.3 else []
    job.command("drain", *names, *targets, *(terms or _terms(rng)), *_method(job), **how)
    return names


def _undrain(job, rng, names):
    for name in names:
        with job.claim(rng, 1, [name]) as free:
            if free:
                job.command("undrain", name)


def hasty_mover(job, rng, **how):
    _move(job, rng, _some(rng, range(job.plan["ranks"]), 4), *_terms(rng), **how)


def single_mover(job, rng):
    _move(job, rng, [rng.randrange(job.plan["ranks"])])


def reader_mover(job, rng):
    _move(job, rng, [0])


def bystander_mover(job, rng):
    """Leaves ranks 0 and 1 where they are."""
    _move(job, rng, [rng.randrange(2, job.plan["ranks"])])


def hasty_drainer(job, rng):
    _undrain(job, rng, _drain(job, rng))


def patient_operator(job, rng):
    _move(job, rng, _some(rng, range(job.plan["ranks"]), 4), "--timeout", LONG_TIMEOUT, patient=True)
    _undrain(job, rng, _drain(job, rng, "--timeout", LONG_TIMEOUT, patient=True))


def waverer(job, rng):
    """Commands that are killed, and drains that are called off."""
    delay = rng.uniform(0.001, 0.3)
    hasty_mover(job, rng, kill_after=delay)
    names = _drain(job, rng, kill_after=delay) if delay < 0.15 else _drain(job, rng, "--no-wait")
    time.sleep(rng.uniform(0, 0.3))
    if rng.random() < 0.3:
        job.command("cancel")
    _undrain(job, rng, names)


def clerk(job, rng):
    """Asks for the status before and after each order."""
    job.command("status")
    hasty_mover(job, rng)
    job.command("status")
    names = _drain(job, rng)
    job.command("status")
    _undrain(job, rng, names)


def eager_watcher(job, rng):
    job.command("status")
    time.sleep(rng.uniform(0, 0.2))


def hasty_suspender(job, rng):
    with job.fault("suspend"):
        for number in signal.SIGTSTP, signal.SIGCONT:
            job.launcher.send_signal(number)
            time.sleep(rng.uniform(0, 0.5))


def typist(job, rng):
    job.keyboard.type(rng.randint(1, 40))
    time.sleep(rng.uniform(0, 0.05))
