"""MPIs as sites build them, and what `ferry check PROGRAM` says of a program before it is queued."""

import subprocess
from pathlib import Path

import pytest

from harness import BUILD, SOURCE, Trial, program
from harness.other_mpis import DEBIAN, FROM_CONDA, OtherMpi
from test_launch_errors import check_error
from test_mpi_corners import CORNERS


@pytest.fixture(params=FROM_CONDA)
def mpi(request, ferry):
    return OtherMpi(ferry, request.param)


def drain_twice(trial):
    for node in "local1", "local0":
        trial.job.drain(node)
        trial.wait_for_progress()
    trial.finish()


def test_the_corners_of_mpi_work(ferry, mpi):
    for name in CORNERS:
        if (mpi.name, name) == ("mvapich", "loose_ends"):
            continue  # it fails under MPICH's own mpiexec too
        assert (name, ferry.run("--local", 2, "-n", 4, mpi.program(f"defects/{name}")).ok().stdout) == (name, "ok\n")
    assert ferry.run("--local", 2, "-n", 2, mpi.program("channels/sizes")).ok().stdout == "ok\n"


def test_ranks_move(ferry, mpi):
    mpi.mpirun = lambda *arguments, **options: ferry.mpirun(
        *[BUILD / "examples/traffic" if word == mpi.example("traffic") else word for word in arguments], **options
    )
    with_cuda = ["env", "OMPI_MCA_opal_cuda_support=1"]  # the default, except in conda-forge's settings
    drain_twice(
        Trial(ferry, "-n 2 --local 4 --spares 2", settings=["--large", "1M", "--wildcard"], mpi=mpi, wrapper=with_cuda)
    )


class BuiltElsewhere:
    """Programs that need another library of the MPICH ABI, and have its directory as their run path."""

    def __init__(self, ferry, library):
        self._mpich, self._library, self._directory = OtherMpi(ferry, "mpich"), library, ferry.directory
        self.stand_in = {"FERRY_MPICH": str(self._mpich.prefix / "lib/libmpi.so.12")}

    def example(self, name):
        binary = self._directory / name
        if not binary.exists():
            subprocess.run(
                [
                    "cc",
                    "-O1",
                    "-w",
                    "-D_GNU_SOURCE",
                    f"-I{self._mpich.prefix}/include",
                    "-o",
                    binary,
                    *(SOURCE / "examples" / name).glob("*.c"),
                    self._library,
                    "-lm",
                    "-pthread",
                    f"-Wl,--unresolved-symbols=ignore-all,--disable-new-dtags,-rpath,{self._library.parent}",
                ],
                check=True,
            )
        return binary

    def mpirun(self, *arguments, **options):
        own = self._mpich.example("traffic")
        return self._mpich.mpirun(*[own if word == self.example("traffic") else word for word in arguments], **options)


def mock_of_cray_mpich(directory):
    """It has Cray's name and version text. Every other call ends the process."""
    calls = subprocess.check_output(
        ["nm", "-D", "--undefined-only", "--format=just-symbols", BUILD / "examples/traffic"], text=True
    )
    text = "MPI VERSION    : CRAY MPICH version 8.1.29.34 (ANL base 3.4a2)"
    source = "".join(
        f"int {call}() {{ abort(); }} int P{call}() {{ abort(); }}"
        for call in {"MPI_Init", *calls.split()}
        if call.startswith("MPI_")
    )
    source += "".join(
        f'int {prefix}MPI_Get_library_version(char* text) {{ strcpy(text, "{text}"); return 0; }}'
        for prefix in ("", "P")
    )
    library = directory / "libmpi_gnu_123.so.12"
    subprocess.run(
        ["cc", "-w", "-shared", "-fPIC", f"-Wl,-soname,{library.name}", "-o", library, "-x", "c", "-"],
        input=source,
        text=True,
        check=True,
    )
    return library


@pytest.mark.parametrize("maker", ["debian", "cray"])
def test_a_program_of_another_mpich_runs_and_moves_by_the_abi(ferry, maker):
    library = DEBIAN / "libmpich.so.12" if maker == "debian" else mock_of_cray_mpich(ferry.directory)
    built = BuiltElsewhere(ferry, library)
    check_error(ferry.run("--local", 2, built.example("traffic")), 125, "FERRY_MPICH")
    refused = ferry.command("check", built.example("traffic"))
    assert refused.status == 1 and "FERRY_MPICH" in refused.stdout
    assert refused.stdout.count("docs/reference/mpi.md") == 1
    ferry.environment.update(built.stand_in)
    assert "runs with MPICH" in ferry.command("check", built.example("traffic")).ok().stdout
    trial = Trial(ferry, "-n 2 --local 4 --spares 2", mpi=built)
    assert str(library) not in Path(f"/proc/{trial.job.rank(0)['pid']}/maps").read_text()
    drain_twice(trial)


def test_a_wrong_ferry_mpich_is_a_clear_error(ferry):
    ends = [program("launch/ends"), "return"]
    for value in "/absent/libmpi.so.12", "libmpi.so.12", "/usr":
        check_error(ferry.run("--local", 2, *ends, env={"FERRY_MPICH": value}), 125, "FERRY_MPICH", value)
    check_error(
        ferry.run("--local", 2, *ends, env=BuiltElsewhere(ferry, DEBIAN).stand_in), 125, "Open MPI", "unset FERRY_MPICH"
    )


def findings_on(ferry, path):
    run = ferry.command("check", "--json", path)
    return run.status, [(each["ok"], each["detail"]) for each in run.json()["checks"] if each["name"] == "program"]


def build(ferry, name, *options, compiler="mpicc.openmpi"):
    """If any of its own code runs, it makes the file `ran`."""
    source = (
        '#include <stdio.h>\n__attribute__((constructor)) void early() { fopen("ran", "w"); }\n'
        "int main() {\n#ifdef CALL\nMPI_Init(0, 0); CALL();\n#endif\n}"
    )
    subprocess.run(
        [compiler, "-w", "-x", "c", "-", "-x", "none", "-o", ferry.directory / name, *options],
        input=source,
        text=True,
        check=True,
    )
    return f"./{name}"


def test_check_starts_a_programs_mpi_and_runs_nothing_of_the_program(ferry):
    status, [(ok, detail)] = findings_on(ferry, build(ferry, "model", "-DCALL=MPI_Finalize"))
    assert (status, ok) == (0, True) and "runs with Open MPI v4" in detail
    status, [_, (ok, detail)] = findings_on(ferry, build(ferry, "spawner", "-DCALL=MPI_Comm_spawn"))
    assert (status, ok) == (0, False) and "MPI_Comm_spawn" in detail
    (module,) = Path("/usr/lib/python3/dist-packages/mpi4py").glob("MPI.*.so")
    assert findings_on(ferry, DEBIAN / "libmpi.so.40")[0] == findings_on(ferry, module)[0] == 0
    assert not (ferry.directory / "ran").exists()


def test_check_names_what_is_wrong_with_a_program(ferry):
    script = ferry.directory / "script"
    script.write_text("#!/bin/sh\ntouch ran\n")
    script.chmod(0o755)
    (ferry.directory / build(ferry, "set-id", "-DCALL=MPI_Finalize")).chmod(0o2755)
    subprocess.run(
        ["cc", "-shared", "-x", "c", "/dev/null", "-Wl,-soname,libgone.so", "-o", ferry.root / "libgone.so"], check=True
    )
    for path, words in [
        ("./absent", "no such program"),
        ("./script", "is a script"),
        ("./set-id", "set-ID"),
        (build(ferry, "static", "-static", compiler="cc"), "linked statically"),
        (build(ferry, "serial", compiler="cc"), "not linked with an MPI"),
        (build(ferry, "needy", "-Wl,--no-as-needed", ferry.root / "libgone.so"), "libgone.so"),
    ]:
        status, [(ok, detail)] = findings_on(ferry, path)
        assert (status, ok) == (1, False) and words in detail, detail
    assert not (ferry.directory / "ran").exists()


@pytest.mark.parametrize("name, words", [(None, "Open MPI"), ("mpich", "HYDRA")])
def test_the_stand_in_for_mpirun_names_the_mpi(ferry, name, words):
    real = OtherMpi(ferry, name).prefix / "bin" if name else "/usr/bin"
    stand_ins = BUILD / "lib/ferry/launchers"
    said = (
        ferry.execute("env", f"PATH={stand_ins}:{stand_ins}:{real}:/usr/bin", "mpirun", "--version")
        .ok()
        .stdout.splitlines()
    )
    assert words in said[0] and said[-1].startswith("ferry ")
