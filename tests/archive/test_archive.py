"""What `make dist` has built, unpacked outside the checkout and run by an ordinary user."""

import functools
import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, FERRY, SOURCE, Trial
from harness.ferry import NOBODY
from harness.other_mpis import OtherMpi, conda_packages

ARCHIVES = Path(os.environ.get("FERRY_ARCHIVE_DIRECTORY", BUILD)).resolve()
C_LIBRARY = {"ld-linux-x86-64.so.2", "libc.so.6", "libdl.so.2", "libm.so.6", "libpthread.so.0", "librt.so.1"}


def output_of(*command):
    return subprocess.check_output(command, text=True)


@pytest.fixture
def prefix(ferry):
    name = f"ferry-{output_of(FERRY, '--version').split()[1]}-linux-x86_64"
    output_of("tar", "-xf", ARCHIVES / f"{name}.tar.gz", "-C", ferry.root)
    ferry.program = ferry.root / name / "bin/ferry"
    return ferry.root / name


def binaries_in(prefix):
    return [path for path in prefix.rglob("*") if path.is_file() and path.read_bytes().startswith(b"\x7fELF")]


def test_it_needs_only_the_c_library_of_rhel_8_and_the_mpi(prefix):
    others = {
        "ferry": {"libxxhash.so.0"},
        "libferry-cpuid.so": {"libZydis.so.4.0"},
        "libferry-open-mpi-4.so": {"libmpi.so.40", "libopen-pal.so.40"},
    }
    assert {"libxxhash.so.0", "libZydis.so.4.0", *others} < {path.name for path in binaries_in(prefix)}
    for path in binaries_in(prefix):
        listing = output_of("readelf", "--wide", "--dynamic", "--version-info", path)
        assert set(re.findall(r"NEEDED.*\[(.*)\]", listing)) - C_LIBRARY == others.get(path.name, set()), path
        assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", listing)), default=0) <= 28, path
        assert set(re.findall(r"\(R(?:UN)?PATH\).*\[(.*)\]", listing)) <= {"$ORIGIN", "$ORIGIN/../lib/ferry"}, path


def test_it_has_each_licence_to_which_its_notices_refer(prefix):
    licences = prefix / "share/doc/ferry/licences"
    assert "OpenSSL" in (licences / "libssl-dev").read_text()
    notices = "".join(path.read_text() for path in licences.glob("*-dev"))
    named = set(re.findall(r"common-licenses/([\w.-]*\w)", notices))
    assert named and [name for name in named if not (licences / name).is_file()] == []


def test_it_wraps_all_calls_that_the_usual_build_wraps(prefix):
    def wrappers(root):
        return set(
            output_of("nm", "-D", "--defined-only", "--format=just-symbols", root / "lib/ferry/libferry.so").split()
        )

    assert wrappers(prefix) == wrappers(BUILD) > {"stat", "__xstat", "close_range"}


def drain_and_finish(trial, prefix):
    maps = open(f"/proc/{trial.job.rank(1)['pid']}/maps").read()
    assert f"{prefix}/lib/ferry/libferry.so" in maps and f"{BUILD}/lib" not in maps
    trial.job.drain("local1")
    trial.job.kill_node("local1")
    trial.wait_for_progress()
    trial.finish()
    return maps


@pytest.mark.parametrize("options", ["", "--common-cpu"])
def test_a_drain_on_this_c_library(ferry, prefix, options):
    drain_and_finish(Trial(ferry, f"-n 2 --local 3 --spares 1 {options}"), prefix)


class OlderSystem:
    """A /usr with only that C library and a few tools, and a program that is built there, on Open MPI 4 with CUDA."""

    def __init__(self, ferry, version):
        tools = conda_packages(f"glibc-{version}", f"sysroot_linux-64={version}", "bash", "coreutils")
        self._root = tools / "x86_64-conda-linux-gnu/sysroot"
        self._mpi = OtherMpi(ferry, "openmpi4-cuda")
        self.mpirun = self._mpi.mpirun
        usr = ferry.make_directory(ferry.root / "usr")
        (usr / "lib64").symlink_to(self._root / "lib64")
        (usr / "bin").mkdir()
        for tool in (tools / "bin").iterdir():
            (usr / "bin" / tool.name).symlink_to(tool)
        if not (usr / "bin/sh").exists():
            (usr / "bin/sh").symlink_to("bash")
        (usr / "bin/setpriv").write_text(
            f'#!/bin/sh\nshift 3\nexec chroot --userspec={NOBODY}:{NOBODY} --groups= --skip-chdir / "$@"\n'
        )
        (usr / "bin/setpriv").chmod(0o755)
        self.inside = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /usr; exec "$@"', usr]
        self._version = version

    def example(self, name):
        return self._mpi.compile(
            f"{name}-{self._version}",
            sorted((SOURCE / "examples" / name).glob("*.c")),
            f"--sysroot={self._root}",
            f"-B{self._root}/usr/lib64",
        )


@pytest.mark.skipif(os.geteuid() != 0, reason="another /usr needs root")
@pytest.mark.parametrize("version", ["2.28", "2.34"])
def test_a_drain_on_the_c_library_of_rhel(ferry, prefix, version):
    system = OlderSystem(ferry, version)
    ferry.command("check", system.example("traffic"), inside=system.inside).ok()
    trial = Trial(
        ferry,
        "-n 2 --local 3 --spares 1",
        mpi=system,
        start=functools.partial(ferry.start, inside=system.inside),
        wrapper=["sh", "-c", 'ls -l / >/dev/null && exec "$0" "$@"'],
    )
    assert f"glibc-{version}" in drain_and_finish(trial, prefix)
