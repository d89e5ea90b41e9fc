"""`ferry run apptainer exec IMAGE PROGRAM` drains. Apptainer comes from conda-forge, unless it is in PATH."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import BUILD, FERRY, program
from harness.network import Network

HOME = BUILD / "apptainer"
IMAGE, BARE_IMAGE = HOME / "ocean.sif", HOME / "bare"  # the second lacks a library that only agents need
USER = 4242
NAMES = ["host0", "host1", "host2"]
MAKE_IMAGES = r"""
libraries=/usr/lib/x86_64-linux-gnu
rm -rf bare
mkdir -p bare/{app,etc,tmp,proc,sys,dev,var/{tmp,local},usr/{bin,lib,lib64},.singularity.d/env}
ln -s usr/{bin,lib,lib64} bare
cp "$MODEL" bare/app/ocean
echo 'export PATH=/app:$PATH TIDE=${TIDE:-low}' >bare/.singularity.d/env/91-environment.sh
touch bare/etc/{hosts,localtime,resolv.conf}
whole=(/usr/bin/{sh,cat} $libraries/{openmpi/lib/openmpi3,pmix2/lib/pmix,pmix2/share}
       /usr/share/openmpi /etc/{openmpi,passwd,group})
needed=$(find "${whole[@]}" "$MODEL" "$FERRY" ../lib/ferry -type f \( -name '*.so' -o -executable \) |
  xargs ldd 2>/dev/null | grep -oE '(/usr)?/lib(64)?/[^ :]+ ' | sort -u)
cp -rL --parents "${whole[@]}" $needed bare
apptainer build --force --mksquashfs-args '-comp lz4' draft.sif bare
chmod -R a+rX .
rm bare/$libraries/libxxhash.so.0
mv draft.sif ocean.sif
"""


@pytest.fixture(scope="session")
def search_path() -> str:
    path = f"{os.environ['PATH']}:{HOME}/conda/bin"
    HOME.mkdir(exist_ok=True)
    with (HOME / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not shutil.which("apptainer", path=path):
            subprocess.run(["micromamba", "create", "-qy", "-p", HOME / "conda", "-c", "conda-forge", "apptainer"],
                           check=True)
        if not IMAGE.exists():
            settings = {"PATH": path, "MODEL": str(program("launch/coupled")), "FERRY": str(FERRY),
                        "APPTAINER_TMPDIR": str(HOME), "APPTAINER_CONFIGDIR": str(HOME / "settings"),
                        "APPTAINER_DISABLE_CACHE": "1"}
            subprocess.run(["bash", "-ec", MAKE_IMAGES], cwd=HOME, env=settings, check=True)
    return f"/usr/bin:/usr/sbin:{Path(str(shutil.which('apptainer', path=path))).parent}"


class Site:
    """Hosts with their own temporary directories and `disk`. Their remote shell, like ssh, passes no variables on."""

    def __init__(self, ferry: Any, search_path: str) -> None:
        self.ferry, self.network = ferry, Network([*NAMES, "head"])
        self.network.publish_names(ferry.root / "hosts")
        self.disk, devices = ferry.make_directory(ferry.root / "disk"), ferry.make_directory(ferry.root / "devices")
        (ferry.root / "passwd").write_text(f"someone:x:{USER}:{USER}::{ferry.home}:/bin/sh\n")
        for name, host in self.network.hosts.items():
            for directory in self.disk, devices, "/var/tmp", "/dev/shm":
                self.network.make_private(name, directory)
            host.shell(f"cd {ferry.root}; mount -t tmpfs -o mode=1777 private /tmp; mkdir -p {ferry.root}\n"
                       f"mount --no-canonicalize --rbind . {ferry.root}; mount --bind {ferry.root}/passwd /etc/passwd\n"
                       f"mknod -m 666 {devices}/fuse c 10 229; mount --bind {devices}/fuse /dev/fuse")
        self.as_user = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
        choices = "".join(f"{name}) inside='{' '.join(self.network.inside(name))}';; " for name in NAMES)
        (ferry.root / "rsh").write_text(
            f'while [ "${{1#-}}" != "$1" ]; do shift; done; case $1 in {choices} esac; shift\n'
            f'exec $inside {" ".join(self.as_user)} --inh-caps=-all '
            f'env -i FERRY_METADATA_URL= FERRY_TEST={ferry.root} sh -c "$*"\n')
        subprocess.run(["chown", "-R", f"{USER}:{USER}", ferry.root], check=True)
        ferry.environment.update(PATH=search_path, STOP=str(ferry.directory / "stop"), TMPDIR="")

    def start(self, *arguments: object, **options: object) -> Any:
        return self.ferry.start("--ssh", f"sh {self.ferry.root}/rsh", "-H", ",".join(NAMES), "--spares", 1,
                                "--rejoin", "manual", "--no-spread", *arguments, inside=self.inside_head(), **options)

    def inside_head(self) -> list[str]:
        """The remote shell needs these rights to enter a host."""
        rights = "+sys_admin,+sys_ptrace,+sys_chroot,+setuid,+setgid"
        return [*self.network.inside("head"), *self.as_user, f"--inh-caps={rights}", f"--ambient-caps={rights}"]

    def finish(self, job: Any) -> Any:
        (self.ferry.directory / "stop").touch()
        finished = job.wait().ok()
        self.ferry.wait_all_gone()
        return finished

    def __enter__(self) -> "Site":
        return self

    def __exit__(self, *_: object) -> None:
        self.network.close()


pytestmark = pytest.mark.privileged


@pytest.fixture
def site(ferry: Any, search_path: str) -> Any:
    return ferry.own(Site(ferry, search_path))


def expected(directory: str, tide: str) -> list[str]:
    return [f"{rank} - application 0 of sum 0 in {directory}, tide {tide}" for rank in range(2)]


def test_ranks_move_on_and_keep_the_images_variables(site: Site) -> None:
    job = site.start("apptainer", "exec", IMAGE, "ocean").wait_running()
    for node in "host0", "host2":
        job.drain(node, "--oversubscribe")
        job.kill_node(node)
    job.ferry("undrain", "host0").ok()
    job.drain("host1", "--oversubscribe")
    assert [job.rank(rank)["node"] for rank in range(2)] == ["host0", "host0"]
    assert "CapPrm:\t0000000000000000" in Path(f"/proc/{job.node('host0')['pid']}/status").read_text()
    assert os.readlink(f"/proc/{job.rank(0)['pid']}/exe") == "/app/ocean"
    assert site.finish(job).lines() == expected("work", "low")


def test_options_hold_and_a_bound_local_disk_travels_and_goes_home(site: Site) -> None:
    job = site.start("apptainer", "-s", "exec", "--env", "TIDE=high", "--pwd=/data", IMAGE,
                     "sh", "-c", "echo before >log; ocean; echo after >>log",
                     env={"APPTAINER_BIND": f"{site.disk}:/data"})
    job.wait_running().drain("host0")
    assert site.finish(job).lines() == expected("data", "high")
    assert site.network.hosts["host0"].shell(f"cat {site.disk}/log") == "before\nafter\n"


# A refusal names an obstacle that no --accept lifts, if there is one. The open image file is such an obstacle.
@pytest.mark.parametrize(("words", "advice", "obstacle"),
                         [(["--uts", IMAGE], "has --uts; drop that option", f"it has {IMAGE} open"),
                          ([BARE_IMAGE], "libxxhash.so.0", "namespace")],
                         ids=["option", "library"])
def test_an_unfit_container_runs_as_written_and_is_named(site: Site, words: list[object], advice: str,
                                                         obstacle: str) -> None:
    job = site.start("apptainer", "exec", "--bind", BUILD / "lib", *words, "ocean").wait_running()
    assert "no rank can move" in job.stderr and advice in job.stderr
    assert obstacle in job.refusal(0, "host2")
    assert site.finish(job).lines() == expected("work", "low")
