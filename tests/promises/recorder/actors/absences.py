"""A launcher or a node that is away for long, and the node that the launcher runs on."""

import contextlib
import signal
import time

from ..lab import ROOT, Host, send, shell
from .common import attach, await_return, between, node_state, restart, switch_off, switch_on


@contextlib.contextmanager
def _silenced(job, name, how):
    """Cut off or paused."""
    others = [other for other in job.hosts if other != name]
    with job.fault(how, node=name, shape="away"):
        if how == "cut":
            job.lab.drop("away", between(job, [name], others), between(job, others, [name]))
        else:
            send(job.hosts[name].having("agent"), signal.SIGSTOP)
        yield
        job.lab.drop("away")
        send(job.hosts[name].having("agent"), signal.SIGCONT)


def _printed(job):
    return (ROOT / f"records/stdout.{job.launcher.event['number']}").stat().st_size


def _drain_from_itself(job, rng):
    name = rng.choice(job.occupied())
    job.command("drain", name, on=name, owned=True)
    job.command("undrain", name, on=name)


def _keep_launcher_away(job, rng, how):
    seconds = job.plan["node_timeout"] * rng.choice([1, 1, 3]) + rng.choice([-1, 2, 6])
    if how == "cut":
        with _silenced(job, "head", "cut"):
            if rng.random() < 0.5:
                _drain_from_itself(job, rng)
            time.sleep(seconds)
    elif how == "suspended and killed":
        job.launcher.send_signal(signal.SIGTSTP)
        time.sleep(rng.choice([0.1, 3]))
        job.launcher.event["killed"] = True
        job.launcher.kill()
        job.launcher.wait()
    else:
        job.launcher.send_signal(signal.SIGSTOP if how == "stopped" else signal.SIGTSTP)
        time.sleep(seconds)
        job.launcher.send_signal(signal.SIGCONT)


def castaway(job, rng):
    """The launcher is away for about the node timeout or three. If it has given up, somebody attaches."""
    launcher = job.launcher
    how = rng.choice(["cut"] if job.slurm else ["cut", "cut", "stopped", "suspended", "suspended and killed"])
    launcher.event["ousted"] = not job.slurm  # there the allocation ends with it
    with job.fault("launcher away", how=how):
        _keep_launcher_away(job, rng, how)
        time.sleep(6)  # what it prints now may be from before
        before = _printed(job)
        job.wait_until(lambda: launcher.poll() is not None or _printed(job) > before, 60)
        if launcher.poll() is None:
            launcher.event["ousted"] = False
        elif not job.slurm:
            attach(job, "head")
        job.await_progress(f"the job, after its launcher was {how}")
    if job.plan["ssh"] and not job.ended.is_set():  # it takes `ferry watch` to bring a node back
        name = rng.choice(job.occupied())
        if job.command("drain", name, owned=True)["status"] == 0:
            switch_off(job, name, "drained")
            restart(job, rng, [name])


def evictor(job, rng):
    """Drains the launcher's node. If that may lose power, it is shut down or switched off."""
    if job.launcher.event["on"] == "head":
        job.launcher.event["ousted"] = True
        attach(job, rng.choice(job.occupied()))
        job.wait_until(lambda: _printed(job), 30)
    with job.claim(rng, 1, [job.launcher.event["on"]]) as names:
        if not names:
            return
        name = names[0]
        if job.command("drain", name, on=rng.choice(["head", name]), owned=True)["status"] != 0:
            job.command("undrain", name)
            if rng.random() < 0.5:  # the launcher moves out of the way
                job.launcher.event["ousted"] = True
                attach(job, "head")
                job.wait_until(lambda: _printed(job), 30)
            return
        if rng.random() < 0.7:
            job.launcher.event.update(ousted=True, killed=True)
            job.note("shutdown", node=name)
            job.note("sigterm", node=name, left=True, end=time.time())
            send([job.launcher.pid, *job.hosts[name].having("agent")], signal.SIGTERM)
            time.sleep(3)
            if job.launcher.poll() is not None:
                attach(job, "head")
        switch_off(job, name, "drained")
        restart(job, rng, names)


def _drain_silent_spare(job, rng, name):
    how = rng.choice(["cut", "pause"])
    with _silenced(job, name, how):
        if rng.random() < 0.5:
            job.command("move", rng.randrange(job.plan["ranks"]), "--to", name, silent=how)
        return job.command("drain", name, owned=True)["status"] == 0


def _drain_and_forget(job, rng, name):
    """It is off the network for so long that its agent gives the job up."""
    if job.command("drain", name, owned=True)["status"] != 0:
        return False
    with _silenced(job, name, rng.choice(["cut", "cut", "pause"])):
        time.sleep(3 * job.plan["node_timeout"] + 8)
    return True


def recluse(job, rng):
    """A node is silent while it is drained, or for long afterwards. It is back when ranks need a place."""
    name = rng.choice(job.nodes[::-1][:1] + job.nodes)
    silently = name not in job.occupied() and rng.random() < 0.75
    drained = (_drain_silent_spare if silently else _drain_and_forget)(job, rng, name)
    job.wait_until(lambda: node_state(job, name) in ("spare", "active"), 15, 0.5)
    source = rng.choice([node for node in job.occupied() if node != name] or [name])
    job.command("drain", source)
    if source != name:
        job.command("undrain", source)
    if drained:
        time.sleep(1)  # a rank that runs there will have said so
        switch_off(job, name, "drained")
        restart(job, rng, [name])
    else:
        job.command("undrain", name)


def impostor(job, rng):
    """Another machine takes an empty node's address. The old one, whose agent lives, is back with another."""
    name = rng.choice([node for node in job.nodes if node not in job.occupied()] or job.nodes)
    if (name in job.occupied() or rng.random() < 0.5) and job.command("drain", name, owned=True)["status"] != 0:
        job.command("undrain", name)
        return
    old = job.hosts[name]
    port, inside = f"{name}.0.{old.boots}", f"nsenter -t {old.init} -n"
    with job.fault("replacement", node=name):
        job.note("power-off", node=name, why="drained")
        shell(f"ip link set {port} nomaster")
        job.hosts[name] = Host(job.lab, name, old.number)
        job.hosts[name].boots = old.boots
        switch_on(job, rng, name, empty=True)
        await_return(job, rng, name)
        shell(f"""{inside} ip address flush dev eth0; {inside} ip link set eth0 address 02:00:00:00:ff:{old.number:02x}
                  {inside} ip address add 10.90.0.{100 + old.number}/24 dev eth0; ip link set {port} master lan0""")
        time.sleep(rng.choice([0, 3, 12]))
        order = job.command("move", rng.randrange(job.plan["ranks"]), "--to", name)
        time.sleep(job.plan["node_timeout"] + 3)
        job.note("successor", node=name, errors=order["errors"], state=node_state(job, name), old=old.having("rank"))
        old.power_off()
