"""A real sshd on each host of a Network, that lets root in with a key made for the test."""

import subprocess

from .network import Network
from .processes import kill_all


class SshHosts:
    """Hosts host0, host1, ... and head. `ssh` is the command that reaches them from head."""

    def __init__(self, ferry, count):
        self.ferry = ferry
        self.names = [f"host{index}" for index in range(count)]
        self.network = Network([*self.names, "head"])
        self.network.publish_names(ferry.root / "hosts")
        directory = ferry.make_directory(ferry.root / "ssh")
        for key in "host", "user":
            subprocess.run(["ssh-keygen", "-qt", "ed25519", "-N", "", "-f", directory / key], check=True)
        (directory / "known").write_text("* " + (directory / "host.pub").read_text())
        (directory / "client").write_text(f"IdentityFile {directory}/user\n"
                                       f"UserKnownHostsFile {directory}/known\n")
        (directory / "server").write_text(
            f"HostKey {directory}/host\nAuthorizedKeysFile {directory}/user.pub\nStrictModes no\n"
            f"PidFile none\nMaxStartups 100\nPasswordAuthentication no\n"
            f"SetEnv FERRY_TEST={ferry.root} TMPDIR={ferry.temporary} HOME={ferry.directory}\n")
        self.ssh = f"ssh -F {directory}/client"
        self._configuration = directory / "server"
        self.servers = {name: self._serve(name) for name in self.names}

    def _serve(self, name):
        self.network.make_private(name, "/run")
        self.network.hosts[name].shell("mkdir -m 755 /run/sshd; chmod 755 /run")
        server = self.ferry.spawn("/usr/sbin/sshd", "-De", "-f", self._configuration,
                                  inside=self.network.inside(name))
        server.wait_for(lambda: "listening" in server.stderr, f"sshd on {name}")
        return server

    def start(self, *arguments, **options):
        return self.ferry.start("--ssh", self.ssh, *arguments, inside=self.network.inside("head"),
                                **options)

    def power_off(self, name):
        self.network.isolate(name)
        kill_all(lambda: self.network.processes(name), f"{name} to be off")
        self.servers[name].wait()

    def power_on(self, name):
        self.servers[name] = self._serve(name)
        self.network.renew_boot_id(name)
        self.network.reconnect(name)

    def stop_servers(self):
        for server in self.servers.values():
            server.process.kill()
            server.wait()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_servers()
        self.network.close()
