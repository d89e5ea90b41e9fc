"""Hosts that an ordinary user reaches by ssh, each with a disk of its own."""

from pathlib import Path

from .processes import Finished
from .shared_site import FIRST_UID, User
from .sshd import SshHosts


class SshSite(SshHosts):
    """`user` has a shared home, and works on the host head. Each host has a `scratch` of its own."""

    def __init__(self, ferry, count: int) -> None:
        super().__init__(ferry, count)
        self.scratch, accounts = ferry.root / "scratch", ferry.root / "passwd"
        self.user = User(self, FIRST_UID)
        self.user.home = ferry.directory  # where sshd puts every login
        self.scratch.mkdir()
        accounts.write_text(Path("/etc/passwd").read_text() + f"user:*:{FIRST_UID}:{FIRST_UID}::{self.user.home}:/bin/bash\n")
        for host in self.network.hosts.values():
            host.shell(f"mount --bind {accounts} /etc/passwd; mount -t tmpfs -o mode=1777 scratch {self.scratch}")
        keys = ferry.root / "ssh"
        for directory in ferry.root, keys:
            directory.chmod(0o755)
        ferry.execute("chown", FIRST_UID, self.user.home, ferry.temporary, keys / "user").ok()

    def command(self, *words: object) -> Finished:
        return self.ferry.execute(*words, inside=self.network.inside("head"), env={"FERRY_SSH": self.ssh})
