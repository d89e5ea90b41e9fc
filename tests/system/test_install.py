"""What `cmake --install` and CPack make works wherever it is put, and is documented in full."""

import os
import re
import subprocess

import pytest

from harness import BUILD, FERRY, SOURCE, Trial, program


def output_of(*command, **options):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def check_runs_a_job(ferry, prefix):
    job = ferry.execute(prefix / "bin/ferry", "run", "--local", 2, "sh", "-c",
                        f"cat /proc/self/maps; exec {program('launch/ends')} return").ok()
    assert f"{prefix}/lib/ferry/libferry.so" in job.stdout and str(BUILD) not in job.stdout
    ferry.program = prefix / "bin/ferry"
    trial = Trial(ferry, "-n 2 --local 3 --spares 1")
    trial.job.drain("local1")
    trial.finish()


@pytest.fixture
def prefix(ferry):
    """Installed under one name, and then moved."""
    first = ferry.directory / "first"
    output_of("cmake", "--install", BUILD, "--prefix", first)
    return first.rename(ferry.directory / "moved")


def test_an_installation_can_be_moved(ferry, prefix):
    check_runs_a_job(ferry, prefix)


def test_the_module_file_finds_the_installation(ferry, prefix):
    script = (f". /usr/share/modules/init/bash; module use {prefix}/share/modulefiles; "
              "module load ferry; type -p ferry; man -w ferry-run")
    assert ferry.execute("bash", "-c", script).ok().stdout.split() == [
        f"{prefix}/bin/ferry", f"{prefix}/share/man/man1/ferry-run.1"]


def test_under_the_module_gdb_finds_a_ranks_symbols(ferry):
    """The user is an ordinary one, whom the kernel does not let into the rank's mount namespace."""
    job = ferry.start("--local", 2, "--spares", 1, "sh", "-c", f"{program('launch/ends')} never | cat")
    job.wait_running().move([0], "local1")
    script = (f". /usr/share/modules/init/bash; module use {BUILD}/share/modulefiles; "
              f"module load ferry; gdb -p {job.rank(0)['pid']} -batch -ex backtrace")
    assert re.search(r"\bmain \(", ferry.execute("bash", "-c", script).ok().stdout)
    job.move([0], "local0")
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_the_debian_package(ferry):
    output_of("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", ferry.root / "package")
    (package,) = (ferry.root / "package").glob("ferry_*.deb")
    assert "libssl3" in output_of("dpkg-deb", "--field", package, "Depends")
    output_of("dpkg-deb", "--extract", package, ferry.directory / "root")
    check_runs_a_job(ferry, ferry.directory / "root/usr")


def test_the_spack_recipe_has_this_version():
    version = output_of(FERRY, "--version").split()[1]
    assert f'version("{version}")' in (SOURCE / "packaging/spack/package.py").read_text()


def complete(ferry, *words):
    script = (f". {BUILD}/share/bash-completion/completions/ferry; COMP_WORDS=(ferry \"$@\"); "
              'COMP_CWORD=$#; _ferry ferry "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; '
              'echo "${COMPREPLY[@]}"')
    return set(ferry.execute("bash", "-c", script, "bash", *words).ok().stdout.split())


def test_no_flag_is_missing_from_the_man_pages_or_the_completion(ferry):
    """The flags are taken from the source, since the manuals are made from --help."""
    source = "".join(path.read_text() for path in (SOURCE / "src/cli").rglob("*.[ch]*"))
    declared = set(",".join(re.findall(r'(?:flag|option|choice)\(\s*"(-[^"]*)"', source)).split(","))
    commands = re.findall(r'\{"([a-z]+)",', (SOURCE / "src/cli/main.cpp").read_text())
    commands.append("sbatch")  # its name comes from src/scheduler
    assert {"--spares", "--bandwidth"} < declared and "run" in commands

    def manual(page):
        return output_of("groff", "-man", "-Tascii", "-P-cbou", BUILD / f"share/man/man1/{page}.1")

    completed = set()
    for command in commands:
        assert f"ferry-{command}(1)" in manual("ferry") and command in complete(ferry, "")
        flags = complete(ferry, command, "-")
        assert flags <= set(re.split(r"[\s,]+", manual(f"ferry-{command}")))
        completed |= flags
    tables = "".join(path.read_text() for path in (SOURCE / "src/cli/launch_line").glob("*_options.cpp"))
    in_tables = set(",".join(re.findall(r'\{"(-[^"]*)",', tables)).split(","))
    assert declared <= completed <= declared | in_tables | {"-h", "--help"}
    assert in_tables - set((SOURCE / "docs/reference/launcher-options.md").read_text().split("`")) == set()


def test_completion_knows_choices_jobs_and_nodes(ferry):
    job = ferry.start("--local", 2, "--job", "tides", program("launch/ends"), "never").wait_running()
    assert complete(ferry, "run", "--launcher", "s") == {"ssh", "slurm"}
    assert complete(ferry, "status", "--job", "") == {"tides"}
    assert complete(ferry, "drain", "") == complete(ferry, "move", "0", "--to", "") == {"local0", "local1"}
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_every_installed_binary_is_hardened(prefix):
    binaries = [path for path in prefix.rglob("*")
                if path.is_file() and path.read_bytes().startswith(b"\x7fELF")]
    assert {"ferry", "ferry-keeper", "libferry.so"} <= {path.name for path in binaries}
    for path in binaries:
        listing = output_of("readelf", "--wide", "--dynamic", "--segments", "--dyn-syms", path)
        marks = ["BIND_NOW", "GNU_RELRO", r"GNU_STACK .* RW ", r"UND __stack_chk_fail\b"]
        if path.name not in ("libferry-cpuid.so", "libferry-script.so"):  # the compiler can prove their calls safe
            marks.append(r"UND __\w+_chk\b")
        if path.name == "libferry-probe.so":  # its one function never returns
            marks.remove(r"UND __stack_chk_fail\b")
        if path.parent.name == "mpich-names":
            assert " FUNC " not in listing
            marks = marks[:3]
        for mark in marks:
            assert re.search(mark, listing), f"{path.name} lacks {mark}"


@pytest.mark.parametrize("target, installs", [("all", False), ("install", False), ("demo", True),
                                              ("test", True)])
def test_only_the_demo_and_the_tests_install_packages(tmp_path, target, installs):
    """On a host that lacks libzstd-dev, and where whatever would change it is logged and fails."""
    log = tmp_path / "log"
    log.touch()
    tools = {"dpkg-query": 'case "$*" in *libzstd-dev) exit 1;; esac; printf installed',
             **{name: f'echo {name} "$@" >> {log}; exit 1' for name in ("sudo", "apt-get", "cmake")}}
    for name, script in tools.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    made = subprocess.run(["make", target], cwd=SOURCE, text=True, capture_output=True,
                          env={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert made.returncode != 0
    if installs:
        assert "apt-get" in log.read_text()
    else:
        assert log.read_text() == ""
        assert "apt-get install --no-install-recommends libzstd-dev\n" in made.stderr


def test_an_older_compilers_module_does_not_stop_ferry(ferry):
    """Its C++ runtime lacks what ferry's compiler uses. These lack everything."""
    for name in "libstdc++.so.6", "libgcc_s.so.1":
        output_of("cc", "-shared", "-x", "c", "/dev/null", f"-Wl,-soname,{name}", "-o", ferry.directory / name)
    run = ferry.run("--local", 2, "echo", "ran", env={"LD_LIBRARY_PATH": str(ferry.directory)})
    assert run.ok().lines() == ["ran", "ran"]
