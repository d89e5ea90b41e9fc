"""Agents that outlast their jobs, for tests that need no root."""

import os
import signal
import socket

from .paths import FERRY


class StandingAgents:
    """On loopback, as nodes n0, n1, ... They know those names only if `named`."""

    def __init__(self, ferry, count, key=None, named=False):
        self.ferry, self.named = ferry, named
        self.key = key or self.make_key("key")
        self.agents, self.ports = [None] * count, [self._reserve_port() for _ in range(count)]
        for index in range(count):
            self.start(index)

    def _reserve_port(self) -> int:
        """While its agent is stopped, the port refuses calls and the kernel gives it to no other test."""
        holder = self.ferry.own(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def make_key(self, name):
        path = self.ferry.directory / name
        path.write_text(os.urandom(32).hex())
        self.ferry.give(path).chmod(0o600)
        return path

    def start(self, index, key=None):
        agent = self.ferry.spawn(FERRY, "agent", "--listen", f"127.0.0.1:{self.ports[index]}",
                                 "--key", key or self.key, *["--name", f"n{index}"] * self.named)
        agent.wait_for(lambda: agent.stderr.endswith("\n"), "the agent to listen")
        self.agents[index], self.ports[index] = agent, int(agent.stderr.rpartition(":")[2])

    def stop(self, index, number=signal.SIGKILL):
        self.agents[index].process.send_signal(number)
        return self.agents[index].wait()

    def options(self):
        hosts = self.ferry.directory / "hosts"
        hosts.write_text("".join(f"127.0.0.1 port={port} name=n{index}\n"
                                 for index, port in enumerate(self.ports)))
        return "--launcher", "none", "--key", self.key, "--hostfile", hosts

    def check_idle(self):
        """The last launch started no rank, and every agent takes the next."""
        assert not (self.ferry.directory / "ran").exists()
        assert len(self.ferry.run(*self.options(), "echo").ok().lines()) == len(self.ports)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for index in range(len(self.agents)):
            self.stop(index)
