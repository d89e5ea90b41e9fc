"""The nodes of a trial, and how they are switched off and cut off."""

import os
import signal
import subprocess


class StandIns:
    """Agents on this machine. Killing one is its power loss, and stopping one its partition."""

    def __init__(self, nodes, spares):
        self.nodes = [f"local{index}" for index in range(nodes)]
        self.spares = [f"local{nodes + index}" for index in range(spares)]

    def launch_options(self, hosts, ranks_per_node):
        """Also returns the names that the job gives to `hosts`."""
        return (["--local", len(hosts), "--slots", ranks_per_node],
                [f"local{index}" for index in range(len(hosts))])

    def agent_pids(self, status):
        return [node["pid"] for node in status["nodes"]]

    def power_off(self, nodes):
        self._signal(nodes, signal.SIGKILL)

    def cut_off(self, nodes):
        self._signal(nodes, signal.SIGSTOP)

    def reconnect(self, nodes):
        self._signal(nodes, signal.SIGCONT)

    def _signal(self, nodes, number):
        for node in nodes:
            os.kill(node["pid"], number)


class Cluster:
    """Real nodes on which `ferry agent` runs. The site's own commands work their switches."""

    def __init__(self, options):
        self._options = options
        self.nodes, self.spares = options.nodes, options.spares

    def launch_options(self, hosts, ranks_per_node):
        hostfile = self._options.results / "hosts"
        addresses = (host if ":" in host else f"{host}:{self._options.port}" for host in hosts)
        hostfile.write_text("".join(f"{address}:{ranks_per_node}\n" for address in addresses))
        key = ["--key", self._options.key] if self._options.key else []
        return ["--launcher", "none", "--common-cpu", "--hostfile", hostfile, *key], hosts

    def agent_pids(self, status):
        return []  # each node logs its own with footprint.py

    def power_off(self, nodes):
        self._call(self._options.power_off, nodes)

    def cut_off(self, nodes):
        self._call(self._options.cut_off, nodes)

    def reconnect(self, nodes):
        self._call(self._options.reconnect, nodes)

    def _call(self, command, nodes):
        subprocess.run(" ".join([command, *(node["name"] for node in nodes)]), shell=True,
                       check=True)
