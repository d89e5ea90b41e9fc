"""What ferry costs while nothing moves. Contestants take turns, and their answers must agree."""

import random
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from harness import example
from testbed import CONTESTANTS, HALOS, Layout, reported

MEMORY_LAYOUT = Layout(ranks=27, nodes=2)


@dataclass
class Workload:
    title: str
    must: str
    unit: str
    command: Callable  # of the testbed, the steps and a seed
    trial_steps: int
    scale: float  # a figure is this times the step time in seconds, or this over it if it is a rate
    is_rate: bool = False
    is_for_a_pair: bool = False


def step_times(testbed):
    return testbed.ferry.folder / "step-times"


def ocean(testbed, steps, seed):
    return [example("ocean"), "--grid", 512 + seed % 8, "--tracers", 8, "--steps", steps,
            "--step-times", step_times(testbed)]


def generator(testbed, steps, seed):
    """26 messages in a step of 0.65 ms are 40,000 a second. Half of that time is for computing."""
    return [testbed.traffic, *HALOS, "--compute", 0.000325, "--state", "100K",
            "--steps", steps, "--seed", seed, "--step-times", step_times(testbed)]


def lammps(_, steps, seed):
    return ["lmp", "-in", Path(__file__).resolve().with_name("melt.lammps"), "-log", "none",
            "-var", "cells", 20, "-var", "steps", steps, "-var", "seed", seed]


def micro(pattern):
    return lambda testbed, steps, seed: [testbed.micro, pattern, steps, seed]


WORKLOADS = {
    "ocean": Workload("Ocean model, step", "1.03", "ms", ocean, 50, 1e3),
    "generator": Workload("Generator, step of 26 messages", "1.03", "ms", generator, 30, 1e3),
    "lammps": Workload("LAMMPS, step", "1.03", "ms", lammps, 30, 1e3),
    "latency": Workload("8-byte latency", "1.10", "µs", micro("latency"), 5000, 1e6,
                        is_for_a_pair=True),
    "allreduce": Workload("8-byte allreduce", "1.10", "µs", micro("allreduce"), 2000, 1e6),
    "bandwidth": Workload("Bandwidth at 1 MiB", "≥ 0.95", "MB/s", micro("bandwidth"), 5,
                          8 * 2**20 / 1e6, is_rate=True, is_for_a_pair=True),
    "rate": Workload("8-byte messages", "≥ 1.00", "k/s", micro("rate"), 200, 64 / 1e3,
                     is_rate=True, is_for_a_pair=True),
}


def step_seconds(run, testbed):
    """Without the first steps, in which ranks connect. LAMMPS and micro leave them out themselves."""
    if (file := step_times(testbed)).exists():
        ends = [float(line.split()[1]) for line in file.read_text().splitlines()]
        file.unlink()
        steady = ends[len(ends) // 10:]
        return (steady[-1] - steady[0]) / (len(steady) - 1)
    if loop := re.search(r"Loop time of (\S+) on \d+ procs for (\d+) steps", run.stdout):
        return float(loop[1]) / int(loop[2])
    return float(re.search(r"mean step (\S+) ms", run.stderr)[1]) / 1e3


def take_turns(repeats, measure_one):
    """measure_one(contestant, seed) gives a figure and an answer. Each round has another opener."""
    figures = {contestant: [] for contestant in CONTESTANTS}
    for turn in range(repeats):
        seed, answers = random.randrange(1, 10**6), {}
        opener = turn % len(CONTESTANTS)
        for contestant in CONTESTANTS[opener:] + CONTESTANTS[:opener]:
            figure, answers[contestant] = measure_one(contestant, seed)
            figures[contestant].append(figure)
        assert len(set(answers.values())) == 1, f"the answers differ: {answers}"
    return figures


def tune_mpirun(testbed, layout, run_mpirun):
    """Which way of sharing memory is Open MPI's best depends on the kernel and on the messages."""
    def seconds_with(mechanism):
        testbed.single_copy_mechanism = mechanism
        return step_seconds(run_mpirun(), testbed)
    if layout.ranks > layout.nodes and not testbed.mpi:
        testbed.single_copy_mechanism = min(["cma", "none"], key=seconds_with)


def measure_workload(workload, layout, testbed, settings):
    def run_steps(contestant, steps, seed=1):
        command = testbed.pinned(layout, workload.command(testbed, steps, seed))
        return testbed.run(contestant, layout, *command)

    trial_seconds = step_seconds(run_steps("mpirun", workload.trial_steps), testbed)
    steps = max(workload.trial_steps, round(settings.turn_seconds / trial_seconds))
    tune_mpirun(testbed, layout, lambda: run_steps("mpirun", steps))

    def measure_one(contestant, seed):
        run = run_steps(contestant, steps, seed)
        seconds = step_seconds(run, testbed)
        figure = workload.scale / seconds if workload.is_rate else workload.scale * seconds
        return figure, reported(run, "digest")

    where = "within a node" if layout.nodes == 1 else "across nodes"
    return {"kind": "standing", "title": f"{workload.title}, {layout.ranks} ranks {where}",
            "must": workload.must, "unit": workload.unit, "is_rate": workload.is_rate,
            "steps": steps, "mpirun_single_copy": testbed.single_copy_mechanism,
            "figures": take_turns(settings.turns, measure_one)}


def peak_megabytes_of_ranks(testbed):
    statuses = (Path(f"/proc/{pid}/status").read_text() for pid in testbed.ferry.processes())
    return [int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024 / 1e6
            for status in statuses if status.startswith("Name:\ttraffic\n")]


def measure_memory(testbed, settings):
    steps = max(10, round(5 * settings.seconds * testbed.link_gbit))

    def measure_one(contestant, seed):
        job = testbed.start(contestant, MEMORY_LAYOUT, testbed.traffic, *HALOS, "--seed", seed,
                            "--progress", steps, "--until", f"stop-{contestant}-{seed}")
        job.wait_for_output(f"step {steps} ")
        peak = max(peak_megabytes_of_ranks(testbed))
        (testbed.ferry.folder / f"stop-{contestant}-{seed}").touch()
        return peak, reported(job.wait().ok(), f"rank 0 step {steps}")

    return {"kind": "memory", "title": "Peak memory of a rank with 26 busy neighbours",
            "must": "+32 MB", "unit": "MB", "figures": take_turns(settings.repeats, measure_one)}


def measure(row, testbed, settings):
    if row == "memory":
        return [measure_memory(testbed, settings)]
    workload = WORKLOADS[row]
    share = 1 if workload.is_for_a_pair else testbed.ranks_per_node()
    layouts = [Layout(2 * share, nodes=2)]
    if testbed.link_gbit == float(settings.links[0]):  # No link matters within a node.
        layouts.insert(0, Layout(max(2, share), nodes=1))
    return [measure_workload(workload, layout, testbed, settings) for layout in layouts]
