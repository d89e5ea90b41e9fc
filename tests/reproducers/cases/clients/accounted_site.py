"""The site of the group `batch`, with slurmdbd, enforced limits and a program for reboots."""

from batch_site import Site, shared_site
from harness.slurm_sites import SlurmWithAccounting


class AccountedSite(Site, SlurmWithAccounting):
    """`accounts` has the lines for sacctmgr that follow those for the account and its user."""

    accounts = ()

    def _start(self, host, *command):
        if command[0] == "mariadbd":  # slurmdbd keeps its procedures in the system's tables
            tables = (
                "printf '%s;\\n' 'create database mysql' 'use mysql' | cat - /usr/share/mysql/mysql_system_tables.sql"
            )
            self.command(
                "sh",
                "-c",
                f"{tables} | mariadbd --no-defaults --user=root --bootstrap --datadir={self._directory}/database",
            ).ok()
        if command[0] == "slurmctld" and not hasattr(self, "controller"):
            user = f"add user user{shared_site.FIRST_UID} account=lab"
            for line in "add cluster test", "add account lab", user, *self.accounts:
                self.command("sacctmgr", "--immediate", *line.split()).ok()
            with (self._directory / "slurm.conf").open("a") as settings:
                settings.write("AccountingStorageEnforce=associations,limits,qos\n")
        return super()._start(host, *command)
