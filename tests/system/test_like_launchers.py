"""The same line under ferry and under the real mpirun, mpiexec and srun puts each rank in the same place."""

import os
import shlex

import pytest

from harness import FERRY, program, two_sockets
from harness.other_mpis import OtherMpi
from harness.slurm import Slurm

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="host names and mounts need root"),
              pytest.mark.privileged]

# Prints the rank, its host, its arguments and the values of the variables in $SHOW.
SHOW = """#!/bin/bash
CPUS=$(sed -n 's/Cpus_allowed_list:\\s*//p' /proc/$$/status) DIR=$(pwd -P) HOST=$(hostname)
echo "${!RANK_IN} $* $(for name in $SHOW; do echo -n "$name=${!name} "; done)"
"""
# An ssh to hosts that differ only in their names. Open MPI would take 127.0.0.1 for this host.
RSH = """#!/bin/sh
while [ "${1#-}" != "$1" ]; do shift; done
host=$1; shift
export TMPDIR="$FERRY_TEST/$host"; mkdir -p "$TMPDIR"
exec unshare --uts sh -c "hostname $host; $*"
"""
HOSTS = {name: f"127.0.0.{11 + index}" for index, name in enumerate("ABC")}
FILES = {"slots": "{A} slots=2\n{B} slots=3\n{C} slots=3\n", "colons": "{A}:2\n{B}:3\n",
         "plain": "{A}\n{B}\n", "repeats": "{A}\n{A}\n{B}\n{B}\n{A}\n",
         "apps": "# the ocean\n-n 2 -x TIDE=high ./show ocean\n\n-n 1 -wdir sub ../show server\n",
         "config": "-n 2 -env TIDE high ./show ocean\n-n 1 -wdir sub ../show server\n",
         "ranks": "rank 0={B} slot=0\nrank 2={B} slot=0\nrank 1={A} slot=0\n",
         "cores": "rank 0=localhost slot=1:0-1\nrank 1=localhost slot=0:*\nrank 2=localhost slot=6,7\n",
         "programs": "# coupled\n0,3 ./show ocean %t %o\n* ./show 'a %t' %o\n"}


@pytest.fixture(autouse=True)
def files(ferry):
    (ferry.directory / "sub").mkdir()
    for name, text in {**{name: text.format(**HOSTS) for name, text in FILES.items()},
                       "show": SHOW, "rsh": RSH}.items():
        (ferry.directory / name).write_text(text)
        (ferry.directory / name).chmod(0o755)


def use_mpi(ferry, name):
    """Its launcher comes first on PATH, and starts ranks with RSH."""
    if name != "openmpi4":
        ferry.environment["PATH"] = f"{OtherMpi(ferry, name).prefix}/bin:{ferry.environment['PATH']}"
    rsh = str(ferry.directory / "rsh")
    ferry.environment.update(
        RANK_IN="PMI_RANK" if name in ("mpich", "intel") else "OMPI_COMM_WORLD_RANK", FERRY_SSH=rsh,
        OMPI_MCA_plm_rsh_agent=rsh, OMPI_MCA_plm_rsh_no_tree_spawn="1", HYDRA_LAUNCHER="ssh",
        PRTE_MCA_plm_ssh_agent=rsh, PRTE_MCA_plm_ssh_no_tree_spawn="1", I_MPI_PIN="0",
        I_MPI_HYDRA_BOOTSTRAP="ssh", I_MPI_HYDRA_BOOTSTRAP_EXEC=rsh,
        HYDRA_LAUNCHER_EXEC=rsh, OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")


def differences(ours, theirs):
    return "".join(f"\n{line}\n  ferry: {ours[line]}\n  real:  {theirs[line]}" for line in ours
                   if ours[line] != theirs[line] or not theirs[line])


def compare(ferry, show, lines, command=("run",), **options):
    ferry.environment["SHOW"] = show
    ours, theirs = {}, {}
    for line in lines:
        words = shlex.split(line.format(**HOSTS)) + ([] if "--app" in line or "-config" in line else ["./show"])
        # On a busy machine Open MPI 5's has hung after its ranks had ended. Only its output counts.
        theirs[line] = ferry.execute("timeout", "--kill-after=10", "90", "mpiexec", *words, **options).lines()
        run = ferry.command(*command, *words, **options)
        ours[line] = run.lines() if run.status == 0 else run.stderr
    assert not (text := differences(ours, theirs)), text


OPEN_MPI_BINDING = [
    "-n 2", "-n 4", "-n 4 --bind-to core", "-n 2 --bind-to socket", "-n 4 --bind-to l3cache",
    "-n 4 --map-by core", "-n 3 --map-by socket", "-n 4 --map-by slot", "-n 2 --map-by slot",
    "-n 4 --map-by node --bind-to core", "-n 4 --map-by slot --bind-to socket", "-n 6 --map-by numa",
    "-n 4 --map-by socket:PE=2", "-n 4 --map-by slot:pe=2", "--map-by ppr:2:socket",
    "--map-by ppr:2:socket --bind-to core", "--map-by ppr:1:socket", "--map-by ppr:2:socket:PE=2", "-npernode 4", "-N 2",
    "-npersocket 2", "-n 4 --map-by hwthread", "-n 5 --map-by l3cache --bind-to core",
    "-n 4 --use-hwthread-cpus --map-by slot:PE=2", "-n 4 --use-hwthread-cpus", "-n 4 --bind-to none",
    "-n 4 --map-by socket --bind-to core --rank-by slot", "--map-by core -n 2 ./show a : -n 2"]
ONLY_OPEN_MPI_4 = [
    "-n 4 --bind-to hwthread", "-n 2 --bind-to hwthread", "-n 6 --map-by core --bind-to socket",
    "-n 4 --map-by socket --bind-to core --rank-by core", "-n 6 --map-by core --rank-by socket",
    "-n 4 --map-by socket --rank-by core", "-n 3 --rankfile cores",
    "-n 4 --mca hwloc_base_binding_policy core"]
HYDRA_BINDING = [
    "-n 4", "-n 4 -bind-to core", "-n 4 -bind-to socket", "-n 4 -bind-to hwthread",
    "-n 4 -bind-to core:2", "-n 5 -bind-to core -map-by socket", "-n 6 -bind-to socket -map-by core",
    "-n 4 -map-by socket", "-n 4 -bind-to core:2 -map-by socket", "-n 5 -bind-to numa",
    "-n 4 -bind-to hwthread -map-by core", "-n 4 -bind-to user:0+2,5,3-4", "-n 12 -bind-to core",
    "-bind-to core -n 2 ./show a : -n 2"]


@two_sockets.needs_16_cpus
@pytest.mark.parametrize("mpi, lines", [("openmpi4", OPEN_MPI_BINDING + ONLY_OPEN_MPI_4),
                                        ("openmpi5", OPEN_MPI_BINDING), ("mpich", HYDRA_BINDING)],
                         ids=["openmpi4", "openmpi5", "mpich"])
def test_binding(ferry, mpi, lines):
    use_mpi(ferry, mpi)
    compare(ferry, "CPUS", lines, inside=two_sockets.inside(ferry), env=two_sockets.ENVIRONMENT)


OPEN_MPI_VARIABLES = " ".join(f"OMPI_COMM_WORLD_{name}" for name in
                              ["SIZE", "LOCAL_RANK", "LOCAL_SIZE", "NODE_RANK"]) + " HOST DIR TIDE"
HYDRA_VARIABLES = "PMI_SIZE MPI_LOCALRANKID MPI_LOCALNRANKS HOST DIR TIDE"


@pytest.mark.parametrize("mpi, more", [
    ("openmpi4", ["--hostfile slots -n 3 --rankfile ranks", "--app apps"]),
    ("openmpi5", ["-n 1 -x TIDE=high ./show a : -n 1 -x TIDE=low ./show b : -n 1"])], ids=["4", "5"])
def test_mpirun_maps_alike_when_the_line_says_how(ferry, mpi, more):
    use_mpi(ferry, mpi)
    compare(ferry, OPEN_MPI_VARIABLES, [f"--bind-to none {line}" for line in [
        "--hostfile slots", "-machinefile slots -np 4 --map-by slot", "-H {A}:4,{B}:4 -n 5 --map-by node",
        "-H {A}:4,{B}:4 -n 6 --map-by slot --rank-by node", "-H {A}:4,{B}:4 -N 2 -n 3",
        "-H {A}:4,{B}:4 -n 6 --map-by node --rank-by slot", "--hostfile slots -npernode 2",
        "-H {A}:1,{B}:3 -n 8 --oversubscribe --map-by slot", "--hostfile slots --host {C}:2 -n 2",
        "-H {A}:4,{B}:4 --map-by node -n 3 ./show a : -n 2",
        "-H {A}:3 -n 2 -x TIDE=high ./show a : -H {B} -n 1 -wdir sub ../show b : -H {A}:3 -n 1",
        *more]])


def test_hydra_maps_alike_when_the_line_says_how(ferry):
    use_mpi(ferry, "mpich")
    compare(ferry, HYDRA_VARIABLES, [
        "-f colons", "-f colons -n 7", "-hosts {A},{B} -ppn 2 -n 7", "-f plain -ppn 3",
        "-f plain -ppn 2 -n 3 ./show a : -n 3", "-configfile config",
        "-n 1 -env TIDE high -wdir sub ../show a : -genv TIDE low -n 2"])


def test_the_defaults_can_be_emulated(ferry):
    use_mpi(ferry, "openmpi4")
    emulate = "run", "--emulate", "auto"
    compare(ferry, OPEN_MPI_VARIABLES, ["--bind-to none --hostfile slots -n 4",
                                        "--bind-to none --hostfile slots -n 3 ./show a : -n 1"], emulate)
    use_mpi(ferry, "mpich")
    compare(ferry, HYDRA_VARIABLES, ["-f plain -n 5", "-f colons -n 3"], emulate)
    compare(ferry, "HOST", ["-f repeats -n 8"], emulate)  # Hydra counts local ranks for each naming


def test_intels_mpiexec_maps_alike(ferry):
    use_mpi(ferry, "intel")
    emulate = "run", "--emulate", "auto"
    compare(ferry, HYDRA_VARIABLES, [
        "-machinefile colons", "-machinefile colons -n 7", "-machinefile plain -n 4", "-f plain -n 2",
        "-hosts {A},{B} -n 2", "-hosts {A},{B} -ppn 2 -n 7", "-f plain -ppn 2 -n 3 ./show a : -n 3",
        "-configfile config"], emulate)
    compare(ferry, HYDRA_VARIABLES, ["-f plain -n 5", "-f plain -n 4 -ppn 1", "-machinefile plain -n 4"],
            emulate, env={"I_MPI_PERHOST": "2"})


def test_equal_blocks_come_with_a_note_where_mpirun_would_differ(ferry):
    use_mpi(ferry, "openmpi4")
    assert "--emulate auto" in ferry.run("--hostfile", "slots", "-n", 4, "true").ok().stderr
    assert ferry.run("--hostfile", "slots", "-n", 8, "true").ok().stderr == ""


@pytest.mark.parametrize("mpi, option", [("openmpi4", "--tag-output"), ("openmpi5", "--tag-output"),
                                         ("mpich", "-l")])
def test_labels(ferry, mpi, option):
    use_mpi(ferry, mpi)
    compare(ferry, "", [f"{option} -n 1 ./show a : -n 1"])


@two_sockets.needs_16_cpus
class TestBindingAfterAMove:
    """Nodes with claims on CPUs of their own, as real ones have."""

    def start(self, ferry, *options):
        (ferry.directory / "rsh").write_text(RSH.replace("--uts", "--mount").replace(
            "hostname $host", two_sockets.mount_script(ferry)))
        job = ferry.start("--ssh", ferry.directory / "rsh", "-H", ",".join(HOSTS.values()), "--spares", 1,
                          *options, program("launch/ends"), "never", inside=two_sockets.inside(ferry))
        return job.wait_running()

    def cpus(self, job):
        return [os.sched_getaffinity(rank["pid"]) for rank in job.status()["ranks"]]

    def test_ranks_get_their_own_places_on_a_spare_and_free_ones_on_a_busy_node(self, ferry):
        job = self.start(ferry, "--independent-ranks", "--map-by", "ppr:1:socket:PE=2")
        places = [{0, 1, 8, 9}, {4, 5, 12, 13}]
        assert self.cpus(job) == 2 * places
        job.move([1], HOSTS["C"])
        job.move([0], HOSTS["C"])
        assert self.cpus(job) == 2 * places
        job.drain(HOSTS["C"], "--to", HOSTS["B"])
        assert sorted(map(sorted, self.cpus(job)[:2])) == [[2, 3, 10, 11], [6, 7, 14, 15]]
        (ferry.directory / "stop").touch()
        job.wait().ok()

    def test_a_rank_that_finds_no_place_runs_unbound_with_a_warning(self, ferry):
        job = self.start(ferry, "-n", 2, "--map-by", "slot:PE=6")
        (move,) = job.move([0], HOSTS["B"])["moves"]
        assert "not bound" in move["warning"] and self.cpus(job)[0] == set(two_sockets.CPUS)
        (ferry.directory / "stop").touch()
        job.wait().ok()


def compare_with_srun(slurm, show, lines, *allocation):
    ferry = slurm.ferry
    script = f"#!/bin/bash\nexport RANK_IN=SLURM_PROCID SHOW='{show}'\n"
    for index, line in enumerate(lines):
        words = line if "--multi-prog" in line else f"{line} ./show"
        script += f"srun {words} > theirs.{index}\n{FERRY} srun {words} > ours.{index}\n"
    (ferry.directory / "script").write_text(script)
    slurm.submit(*allocation, "script").wait(300)
    ours, theirs = ({line: sorted((ferry.directory / f"{side}.{index}").read_text().splitlines())
                     for index, line in enumerate(lines)} for side in ("ours", "theirs"))
    assert not (text := differences(ours, theirs)), text + (ferry.directory / "err").read_text()


@two_sockets.needs_16_cpus
def test_srun_binds_alike(ferry):
    ferry.environment.update(two_sockets.ENVIRONMENT)
    slurm = ferry.own(Slurm(ferry, 1, "Sockets=2 CoresPerSocket=4 ThreadsPerCore=2", ["0-15"], binds=True))
    slurm.network.hosts["host0"].shell(two_sockets.mount_script(ferry))
    compare_with_srun(slurm, "CPUS", [
        "-n 2", "-n 4", "-n 8", "-n 16", "-n4 -c2", "-n 4 -c 4", "-n 4 --cpu-bind=cores",
        "-n 10 --cpu_bind=cores", "-n 6 --cpu-bind=threads", "-n 4 --cpu-bind=sockets",
        "-n 4 --cpu-bind=cores -m block:block", "-n 4 --cpu-bind=sockets -m block:block",
        "-n 4 --cpu-bind=cores -c 3", "-n 4 --hint=nomultithread", "-n 4 --hint=compute_bound",
        "-n 4 -c 2 --hint=nomultithread --distribution=block:block", "-n 4 --threads-per-core=1",
        "-n 4 --threads-per-core=1 -c 2 --cpu-bind=cores", "-n 4 --cpu-bind=map_cpu:3,1,8",
        "-n 3 --cpu-bind=mask_cpu:0x3,0xf0*2", "-n 8 --cpu-bind=none"], "--exclusive")


def test_srun_maps_alike_and_sets_the_same_variables(ferry):
    slurm = ferry.own(Slurm(ferry, 3, "CPUs=4"))
    names = ("LOCALID NODEID NTASKS NPROCS GTIDS NNODES TASKS_PER_NODE STEP_NODELIST STEP_NUM_TASKS "
             "STEP_NUM_NODES CPUS_PER_TASK").split()
    show = " ".join(f"SLURM_{name}" for name in names) + " SLURMD_NODENAME HOST DIR TIDE"
    compare_with_srun(slurm, show, [
        "", "-n 4", "--ntasks=2", "-n 7 -m cyclic", "-n 7 -m plane=2", "-N 2 -n 5",
        "-N 2 --ntasks-per-node=3 -n 6", "-n 5 -m block,Pack", "-n 3 -N 2 -w n[1-2]", "-n 2 -N 2 -x n0",
        "-ln11 --mpi=none", "-n 3 -c 2 --export=ALL,TIDE=high", "-n 5 --multi-prog programs extra"],
        "--nodes=3", "--ntasks-per-node=4")


@pytest.mark.parametrize("allocation", ["--ntasks=6 --exclusive", "--exclusive", "--ntasks-per-node=2 --exclusive"])
def test_srun_without_a_count_starts_as_many_ranks(ferry, allocation):
    lines = [f"{nodes} {order}" for nodes in ("", "-N 2", "-N 2 -w n[1-2]", "-N 2 -x n1")
             for order in ("", "-m cyclic", "-m plane=2", "-m plane=3")]
    compare_with_srun(ferry.own(Slurm(ferry, 3, "CPUs=4")), "HOST", lines, "--nodes=3", *allocation.split())
