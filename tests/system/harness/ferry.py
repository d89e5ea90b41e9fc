"""The ferry command in a directory of its own."""

import contextlib
import functools
import itertools
import os
import re
import shutil
import signal
import subprocess
import tempfile
import traceback
from pathlib import Path

from .paths import FERRY
from .processes import (TIMEOUT_SECONDS, Running, family_of, keepers_in, of_those_left,
                        processes_with, send_signal, wait_until)

NOBODY = 65534
DAEMON = 1
SYS = 3


def as_user(user):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


AS_NOBODY = as_user(NOBODY)


@functools.cache
def _can_become_nobody():
    return os.geteuid() == 0 and subprocess.call([*AS_NOBODY, "test", "-x", FERRY]) == 0


class Job(Running):
    """A `ferry run` in the background. `command` runs ferry's other commands beside it."""

    def __init__(self, command, inside, *arguments, **options):
        super().__init__(*arguments, **options)
        self.ferry = functools.partial(command, inside=inside)
        self.inside = inside

    def status(self):
        return self.ferry("status", "--json").ok().json()

    def wait_running(self):
        def running():
            answer = self.ferry("status", "--json")
            return answer.status == 0 and answer.json()["state"] == "running"
        self.wait_for(running, "the job to run")
        return self

    def node(self, name):
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def rank(self, number):
        return next(rank for rank in self.status()["ranks"] if rank["rank"] == number)

    def refusal(self, rank, node):
        """The reason for which a move fails."""
        moved = self.ferry("move", "--json", rank, "--to", node)
        assert moved.status == 1, moved
        return moved.json()["moves"][0]["reason"]

    def drain(self, *arguments):
        return self.ferry("drain", "--json", *arguments).ok().json()

    def move(self, ranks, to, *arguments):
        return self.ferry("move", "--json", *ranks, "--to", to, *arguments).ok().json()

    def kill_node(self, name):
        send_signal(family_of(self.node(name)["pid"]), signal.SIGKILL)


class Ferry:
    """Root's tests run ferry as the user nobody, unless `privileged`: ferry must need no rights."""

    def __init__(self, privileged=False, program=FERRY, parent=None, user=NOBODY):
        self.program, self._user = program, user
        self.unprivileged = not privileged and _can_become_nobody()
        self.root = self.give(Path(tempfile.mkdtemp(prefix="ferry-test-", dir=parent)))
        self.home, self.temporary, self.directory, self._logs = (
            self.make_directory(self.root / name) for name in ("home", "tmp", "work", "logs"))
        self.environment = {**os.environ, "FERRY_HOME": str(self.home), "HOME": str(self.directory),
                            "FERRY_METADATA_URL": "",  # so that no test asks a real cloud's service
                            "TMPDIR": str(self.temporary), "FERRY_TEST": str(self.root),
                            "PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "OMP_NUM_THREADS": "1"}
        self._owned = contextlib.ExitStack()
        self._numbers = itertools.count()

    def give(self, path):
        """Makes a file the job's user's."""
        if self.unprivileged:
            os.chown(path, self._user, self._user)
        return path

    def make_directory(self, path):
        path.mkdir(mode=0o700)
        return self.give(path)

    def own(self, resource):
        return self._owned.enter_context(resource)

    def spawn(self, *command, inside=(), env=None, cwd=None, kind=Running, **options):
        """Any program, in the background. `inside` is a prefix that enters a host."""
        if not inside and command[0] == self.program:
            self._check_jobs_are_local()
        # The directory is entered last: entering a host's mounts leaves it.
        words = [*inside, *(as_user(self._user) if self.unprivileged else []),
                 "env", f"--chdir={cwd or self.directory}", *command]
        return kind(words, self._log_stem(command), env={**self.environment, **(env or {})}, **options)

    def _check_jobs_are_local(self):
        """Outside a test's own network, a call to one of its hosts would leave this machine."""
        for contact in filter(Path.is_file, self.home.glob("jobs/*.json")):
            with contextlib.suppress(OSError):
                remote = re.search(rb'"ip": ?"(?!127\.|::1"|")', contact.read_bytes())
                assert not remote, "a job has hosts of its own, so run commands on one of those"

    def _log_stem(self, command):
        stem = self._logs / f"{next(self._numbers):06}"
        stem.write_text(" ".join(map(str, command)))
        return stem

    def transcript(self, lines=30):
        """The last that each program said on its standard error or in its log, for a test that has failed."""
        said = [(path.with_suffix("").read_text(), path.read_text(errors="replace").splitlines())
                for path in sorted(self._logs.glob("*.err"))]
        said += [(path.name, path.read_text(errors="replace").splitlines())
                 for path in sorted(self.home.glob("logs/*.log")) if path.is_file()]
        return "\n".join("\n    ".join([command, *text[-lines:]]) for command, text in said if text)

    def keep_logs(self, directory):
        of_users = [(logs, logs.parents[1].name) for logs in self.root.glob("user*/.ferry/logs")]
        for logs, name in (self._logs, "commands"), (self.home / "logs", "agents"), *of_users:
            (directory / name).mkdir(parents=True, exist_ok=True)
            for path in filter(Path.is_file, logs.glob("*")):
                shutil.copy(path, directory / name)
        print(f"The whole logs are in {directory}.")

    def execute(self, *command, input=None, timeout=TIMEOUT_SECONDS, **options):
        """Any program, to its end."""
        with tempfile.TemporaryFile() as stdin:
            stdin.write(input.encode() if isinstance(input, str) else input or b"")
            stdin.seek(0)
            return self.spawn(*command, stdin=stdin, **options).wait(timeout)

    def command(self, *arguments, **options):
        return self.execute(self.program, *arguments, **options)

    def run(self, *arguments, **options):
        return self.command("run", *arguments, **options)

    def start(self, *arguments, subcommand="run", inside=(), **options):
        kind = functools.partial(Job, self.command, inside)
        return self.spawn(self.program, subcommand, *arguments, inside=inside, kind=kind, **options)

    def mpirun(self, *arguments, **options):
        """Open MPI's own launcher, for the results to compare with."""
        return self.execute("mpirun.openmpi", "--allow-run-as-root", "--oversubscribe",
                            "--bind-to", "none", "--mca", "mpi_yield_when_idle", "1",
                            *arguments, **options)

    def processes(self):
        return processes_with("FERRY_TEST", self.root) + keepers_in(self.root)

    def command_lines_and_environments(self) -> bytes:
        paths = (Path(f"/proc/{pid}/{name}") for pid in self.processes() for name in ("cmdline", "environ"))
        return b"".join(of_those_left(Path.read_bytes, paths))

    def wait_all_gone(self, timeout=60):
        wait_until(lambda: not self.processes(), "every process of the job to end", timeout)

    def check_nothing_left(self):
        """No process, and no file in ferry's home or the temporary directory."""
        self.wait_all_gone()
        assert not [*self.temporary.iterdir(), *self.home.glob("jobs/*")]

    def close(self, check, on_failure=lambda verdict: None):
        try:
            self._owned.close()
            if check:
                self.wait_all_gone()
        except Exception:
            on_failure(traceback.format_exc())
            raise
        finally:
            send_signal(self.processes(), signal.SIGKILL)
            shutil.rmtree(self.root, ignore_errors=True)

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        self.close(check=error_type is None)
