"""Real Slurm daemons with what some sites add: GPUs, or accounting and a program for reboots."""

from .processes import Running
from .slurm import Slurm


def wait_for_message(process: Running, text: str) -> None:
    process.wait_for(lambda: text in process.stderr, repr(text))


class SlurmWithGpus(Slurm):
    """Slurm needs only a device file for a GPU. Give the nodes `Gres=gpu:1`."""

    files = ["/dev/zero"]

    def _start_controller(self) -> None:
        with (self._directory / "slurm.conf").open("a") as settings:
            settings.write("GresTypes=gpu\n")
        (self._directory / "gres.conf").write_text("".join(f"Name=gpu File={file}\n" for file in self.files))
        super()._start_controller()


class SlurmWithAccounting(Slurm):
    """slurmdbd and its MariaDB run beside the controller, in the test's own network."""

    def _start_controller(self) -> None:
        self._start_database()
        self._start_slurmdbd()
        program = self._directory / "reboot"
        program.write_text(f"#!/bin/sh\ntouch {self._directory}/reboot-$(hostname)\n")
        program.chmod(0o755)
        with (self._directory / "slurm.conf").open("a") as settings:
            settings.write(f"""
                AccountingStorageType=accounting_storage/slurmdbd
                AccountingStorageHost=head
                AccountingStoragePass={self._directory}/munge
                RebootProgram={program}
                ResumeTimeout=600
                """)
        super()._start_controller()

    def _start_database(self) -> None:
        data = self.ferry.make_directory(self._directory / "database")
        options = "--no-defaults", "--user=root", "--skip-grant-tables", "--bind-address=127.0.0.1"
        server = self._start("head", "mariadbd", *options, f"--datadir={data}", f"--socket={data}/socket")
        wait_for_message(server, "ready for connections")

    def _start_slurmdbd(self) -> None:
        settings = self._directory / "slurmdbd.conf"
        settings.write_text(f"""
            AuthInfo=socket={self._directory}/munge
            DbdHost=localhost
            PidFile={self._directory}/slurmdbd.pid
            StorageType=accounting_storage/mysql
            StorageHost=127.0.0.1
            StorageUser=root
            """)
        settings.chmod(0o600)
        wait_for_message(self._start("head", "slurmdbd", "-D"), " started")

    def take_reboot_orders(self) -> list[str]:
        """The nodes on which Slurm has run the program for reboots since the last call."""
        nodes = [node for node, host in self.hosts.items() if (self._directory / f"reboot-{host}").exists()]
        for node in nodes:
            (self._directory / f"reboot-{self.hosts[node]}").unlink()
        return nodes

    def obey_reboot_order(self, node: str) -> None:
        """Nobody sets the node's state. The kernel's uptime goes on, so slurmd is told of the reboot."""
        self.power_off(node)
        self.network.make_private(self.hosts[node], "/run")
        self.network.renew_boot_id(self.hosts[node])
        self.power_on(node, "-b")
