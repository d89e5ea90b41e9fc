"""Standing agents on a Network, and the faults that can befall them."""

import secrets
import signal

from .disks import Disk
from .network import Network
from .processes import is_alive, send_signal, wait_until

PORT = 7600


class Cluster:
    """Nodes host0, host1, ... and hosts without agents for the launcher and the commands.

    `slots` is one number for all nodes, or a list with one for each; None states no slots.
    At `disk_directory` each node has a Disk of its own, which loses power with the node.
    """

    def __init__(self, ferry, node_count, slots=16, agent_env=None, logins=("head",),
                 private_directory=None, disk_directory=None, **network_options):
        self.ferry = ferry
        self.names = [f"host{index}" for index in range(node_count)]
        self.network = Network([*self.names, *logins], **network_options)
        self.agents, self.disks = {}, {}
        self.run_options = []  # for each job
        self._images = []  # the options that keep the images of the disks from travelling as local files
        self._agent_env = agent_env
        self._key = ferry.root / "key"
        self._key.write_text(secrets.token_hex(32))
        ferry.give(self._key).chmod(0o600)
        self._hostfile = ferry.root / "hostfile"
        counts = slots if isinstance(slots, list) else [slots] * node_count
        self._hostfile.write_text("".join(name + f" slots={count}" * (count is not None) + f" port={PORT}\n"
                                          for name, count in zip(self.names, counts)))
        self.network.publish_names(ferry.root / "hosts")
        for name in self.names:
            if private_directory:
                self.network.make_private(name, private_directory)
            if disk_directory:
                store = ferry.make_directory(ferry.root / f"disk-of-{name}")
                self.disks[name] = Disk(self.network.hosts[name], disk_directory, store)
                self._images += ["--same-everywhere", store]
            self.start_agent(name)

    def start_agent(self, name):
        self.agents[name] = self.ferry.spawn(
            "env", f"HOSTNAME={name}", self.ferry.program, "agent", "--listen", f"0.0.0.0:{PORT}",
            "--key", self._key, inside=self.network.inside(name), env=self._agent_env)
        self.agents[name].wait_for(
            lambda: self.network.hosts[name].shell(f"ss -Hltn sport = {PORT}"), f"{name} to listen")

    def start(self, *arguments, on="head", env=None, **options):
        """`ferry run` on all the nodes. Only the agents have a TMPDIR, which the ranks inherit."""
        options["env"] = {"TMPDIR": "", **(env or {})}
        return self.ferry.start("--launcher", "none", "--key", self._key, "--hostfile",
                                self._hostfile, *self._images, *self.run_options, *arguments,
                                inside=self.network.inside(on), **options)

    def command(self, *arguments, on="head", **options):
        return self.ferry.command(*arguments, inside=self.network.inside(on), **options)

    def signal(self, name, number):
        """To all that runs on the node: first to its agent, which must not see the others go."""
        agent = self.agents[name]
        agent.process.send_signal(number)
        family = self.network.processes(name)
        send_signal(family, number)
        return family

    def guests(self):
        """The processes on the nodes other than their agents."""
        agents = {agent.pid for agent in self.agents.values()}
        return [pid for pid in self.network.processes(*self.names) if pid not in agents]

    def kill(self, name):
        family = self.signal(name, signal.SIGKILL)
        wait_until(lambda: not any(map(is_alive, family)), f"{name} to die")
        self.agents[name].wait()

    def power_off(self, name):
        """Unlike kill(), this tells no peer. The node's disk then shows what a boot would find."""
        self.network.isolate(name)
        if disk := self.disks.get(name):
            self.pause(name)
            disk.die()
        self.kill(name)
        if disk:
            disk.remount()

    def power_off_together(self, names):
        """No node hears of another's end, or has time to act on it."""
        self.network.isolate_all(names)
        for name in names:
            self.power_off(name)

    def has_drained(self, name):
        """From the agent's log, so that asking costs the job nothing."""
        return "event drained" in (self.ferry.home / f"logs/{name}.log").read_text()

    def restart(self, name):
        self.kill(name)
        self.start_agent(name)

    def pause(self, name):
        self.signal(name, signal.SIGSTOP)

    def resume(self, name):
        """The ranks come first: their agent would take a paused rank's unfinished line for a prompt."""
        send_signal([pid for pid in self.network.processes(name) if pid != self.agents[name].pid], signal.SIGCONT)
        self.signal(name, signal.SIGCONT)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for disk in self.disks.values():
            disk.close()
        for name in self.agents:
            self.kill(name)
        self.network.close()
