"""One job on the emulated machines of tests/lab, which have NFS, Soft-RoCE and CPUs of several kinds."""

import json
import random
import subprocess
import threading
import time
import traceback

from harness import BUILD
from lab import LabFerry, Machine, Site

from . import programs
from .lab import ROOT

PATIENCE = 400  # seconds; the guests are some twenty times slower than their host
SCENARIOS = {}
_CPUS = ["Haswell", "SandyBridge"]
_FABRIC_FAULTS = ["down", "down", "loss 100%", "loss 100%", "loss 5%", "corrupt 2%", "duplicate 10%",
                  "delay 20ms reorder 50%"]


def scenario(function):
    SCENARIOS[function.__name__] = function
    return function


@scenario
def fabric(rng):
    """Ranks talk over RDMA, and move"""
    return dict(promise=51, rdma=True, features=rng.sample(["windows", "threads", "loud"], 1))


@scenario
def bad_fabric(rng):
    """Meanwhile ports go down, and the fabric loses, changes, repeats or reorders packets"""
    return dict(fabric(rng), promise=52, faults=["fabric_fault"])


@scenario
def nfs(rng):
    """Ranks work and lock on NFS, whose clients cache for long, while nodes are cut off for seconds"""
    return dict(promise=81, features=["files", "traits", *rng.choice([[], ["locks"]])], faults=["cut"],
                nfs=[rng.choice([3, 4]), rng.choice(["", "actimeo=600", "actimeo=600,nocto"])])


@scenario
def cpus(rng):
    """Under --common-cpu, ranks in Fortran or C move between three generations of CPU"""
    models = rng.sample([*_CPUS, "IvyBridge"], 3)
    return dict(promise=72, cpus=models, options=["--common-cpu"], language=rng.choice(["fortran", "c"]))


@scenario
def old_cpu(rng):
    """As cpus, but the spare has no XSAVE, as with QEMU's default models"""
    return dict(cpus(rng), cpus=[*_CPUS, "Nehalem"])


@scenario
def uncommon_cpus(rng):
    """Without that option, no rank may reach another generation"""
    return dict(promise=72, cpus=rng.sample([*_CPUS, "Nehalem"], 3), refused=True)


def make_plan(name, seed, mpis, seconds):
    rng = random.Random(f"{name} {seed}")
    plan = dict(scenario=name, seed=seed, mpi=rng.choice(mpis), language="c", nodes=["host0", "host1", "host2"],
                ranks=4, per_node=2, seconds=seconds, rdma=False, nfs=[4, ""], cpus=["Haswell"] * 3, options=[],
                features=[], faults=[], refused=False, caching=False, slurm=None, input=None, finale=None)
    plan.update(SCENARIOS[name](rng))
    if plan["language"] != "c":
        plan["mpi"] = "openmpi4"
    if plan["mpi"] == "intel" and "Nehalem" in plan["cpus"]:  # it needs RDTSCP, which QEMU's Nehalem lacks
        plan["mpi"] = "openmpi4"
    if plan["rdma"]:  # the device has an interface of its own, so TCP outlasts its faults
        plan["options"] = ["--link", "rdma", "--interface", "eth0"]
    plan["short"] = False
    plan["homes"] = ["host0", "host0", "host1", "host1"]
    plan["load"] = {"mb": 1, "traffic": 2, "big": 300000, "pace": 20000, "group": 2, "seed": seed,
                    "with": ",".join(plan.pop("features"))}
    return plan


class EmulatedJob:
    def __init__(self, lab, plan, built, directory):
        self.lab, self.plan, self.built, self.directory = lab, plan, built, directory
        self.events, self.calm = [], threading.Event()

    def note(self, kind, **fields):
        event = {"kind": kind, "time": time.time(), **fields}
        self.events.append(event)
        return event

    def program(self, mpi, records, **more):
        options = {**self.plan["load"], "records": records, **more}
        return [*programs.command(mpi, self.plan["language"], self.built), *(f"{k}={v}" for k, v in options.items())]

    def command(self, *words):
        words = [*map(str, words), "--json"]
        event = self.note("command", words=words, on="head", answer=None)
        done = self.site.command(*words, timeout=PATIENCE)
        event.update(end=time.time(), status=done.status, errors=done.stderr)
        if done.stdout:
            event["answer"] = done.json()
        return event

    def await_steps(self, what):
        """Each step prints at least a line for each rank, of which most go to standard output."""
        due, end = self.launcher.stdout.count("\n") + 3 * self.plan["ranks"], time.time() + PATIENCE
        while self.launcher.stdout.count("\n") < due and self.launcher.is_running():
            if time.time() > end:
                self.note("stuck", what=what)
                return self.calm.set()
            time.sleep(0.3)

    def note_packets(self):
        if self.plan["rdma"]:
            before = sum(map(self.site.rdma_packets, self.site.names))
            self.await_steps("the job")
            ranks = (self.command("status")["answer"] or {}).get("ranks", [])
            self.note("fabric", packets=sum(map(self.site.rdma_packets, self.site.names)) - before,
                      nodes=sorted({rank["node"] for rank in ranks}))

    # ---- Actors

    def operator(self, rng):
        name = rng.choice(self.site.names)
        method = rng.choice([[], *(["--method", method] for method in ("stop-and-copy", "pre-copy", "replay"))])
        if rng.random() < 0.5:
            self.command("drain", name, *method)
            self.command("undrain", name)
        else:
            self.command("move", *rng.sample(range(self.plan["ranks"]), rng.choice([1, 2])), "--to", name, *method)
        if not self.plan["faults"]:
            self.await_steps("the job, after an order")
            self.note_packets()

    def _break_interface(self, rng, interface, how, seconds):
        name = rng.choice(self.site.names)
        do, undo = f"tc qdisc add dev {interface} root netem {how}", f"tc qdisc delete dev {interface} root"
        if how == "down":
            do, undo = f"ip link set {interface} down", f"ip link set {interface} up"
        event = self.note("fault", what="cut" if interface == "eth0" else "fabric", node=name, how=how)
        self.site.hosts[name].shell(f"{do}; sleep {seconds}; {undo}")
        event["end"] = time.time()

    def fabric_fault(self, rng):
        self._break_interface(rng, "roce", rng.choice(_FABRIC_FAULTS), rng.choice([0.2, 1, 3, 8]))
        self.calm.wait(rng.random() * 6)

    def cut(self, rng):
        self._break_interface(rng, "eth0", "loss 100%", rng.choice([0.3, 1, 3, 6]))
        self.calm.wait(rng.random() * 30)

    def act(self, name):
        rng = random.Random(f"{self.plan['seed']} {name}")
        try:
            while not self.calm.wait(rng.random()) and self.launcher.is_running():
                getattr(self, name)(rng)
        except Exception:
            self.note("driver-error", text=traceback.format_exc())

    # ---- The run

    def run(self):
        machines = [Machine(cpu=cpu) for cpu in self.plan["cpus"]]
        with LabFerry(self.lab) as ferry:
            self.site = ferry.own(Site(ferry, self.lab, *machines))
            self.prepare()
            self.drive()
            self.collect(ferry)
        self.reference()
        (self.directory / "plan.json").write_text(json.dumps(self.plan, indent=1))
        (self.directory / "driver.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))

    def prepare(self):
        for name, guest in self.site.hosts.items():
            guest.change(f"ln -s {name} /run/node; ln -s {BUILD}/mpis {ROOT}/mpis", undo=f"rm /run/node {ROOT}/mpis")
        self.mount = self.site.nfs(*self.plan["nfs"])
        self.site.shell("head", "mkdir work records", cwd=self.mount)
        if self.plan["rdma"]:
            self.site.start_rdma()

    def drive(self):
        plan, records = self.plan, self.mount / "records"
        words = ["-n", plan["ranks"], "--spares", 1, "--bind-to", "none", "--accept", "local-sharing", *plan["options"]]
        self.launcher = self.site.start(*words, *self.program(plan["mpi"], records), cwd=self.mount / "work")
        launch = self.note("launcher", number=0)
        self.await_steps("the job's start")
        self.note_packets()
        self.note("begin")
        threads = [threading.Thread(target=self.act, args=[name]) for name in ("operator", *plan["faults"])]
        for thread in threads:
            thread.start()
        self.calm.wait(plan["seconds"])
        self.calm.set()
        for thread in threads:
            thread.join()
        self.await_steps("the job, after all faults were mended")
        self.command("history")
        self.note("stop")
        for name in self.site.names:  # each has a cache of its own
            self.site.shell(name, "touch stop.new; mv stop.new stop", cwd=records)
        try:
            launch.update(status=self.launcher.process.wait(PATIENCE), end=time.time())
        except subprocess.TimeoutExpired:
            self.note("stuck", what="the job's end")
        self.note("teardown")

    def collect(self, ferry):
        """From the server's own disk."""
        (self.directory / "logs").mkdir(parents=True)
        (self.directory / "stdout.0").write_text(self.launcher.stdout)
        (self.directory / "stderr.0").write_text(self.launcher.stderr)
        for name, guest in self.site.hosts.items():
            (self.directory / f"logs/{name}.log").write_text(guest.shell(f"sync; cat {ferry.home}/logs/*.log"))
        self.lab.head.shell(f"tar -cf {ferry.root}/records.tar -C {self.site.exported}/records .")
        subprocess.run(["tar", "-xf", ferry.root / "records.tar", "-C", self.directory], check=True)
        (self.directory / "logs/consoles.txt").write_text(self.lab.transcript())

    def reference(self):
        beats = [line.split() for path in self.directory.glob("beat.*") for line in path.read_text().splitlines()[-1:]]
        ends = [line.split()[1] for line in (self.directory / "log.0").read_text().splitlines() if line[:1] == "Z"]
        steps = ends[0] if ends else max((int(beat[-1]) for beat in beats), default=0) + 8
        directory = self.directory / "reference"
        (directory / "tmp").mkdir(parents=True)
        program = self.program("openmpi4", directory, steps=steps, pace=0)
        done = programs.run_under_mpirun(program, self.plan["ranks"], directory)
        if done.returncode:
            self.note("driver-error", text=f"mpirun exited with {done.returncode}: {done.stderr[-500:]}")
