"""With --agent-prefix, ranks run in a container on each node, and move between the containers."""

import os
import shlex
import shutil
from typing import Any

import pytest

from harness import BUILD, FERRY, program, wait_until
from harness.slurm import Slurm
from harness.sshd import SshHosts
from test_slurm import Batch

MODEL = "/opt/model/bin"  # only in the image
RSH = '#!/bin/sh\nwhile [ "${1#-}" != "$1" ]; do shift; done; shift; exec sh -c "$*"\n'


def make_image(ferry):
    """It has the model, and room for the host's /usr and /etc, for ferry, and for the job's files."""
    image = ferry.root / "image"
    for path in "usr", "etc", "dev", "proc", "sys", "tmp", "home", "var/local", MODEL, BUILD, ferry.root:
        (image / str(path).lstrip("/")).mkdir(parents=True, exist_ok=True)
    for name in "bin", "lib", "lib64":
        (image / name).symlink_to(f"usr/{name}")
    shutil.copy(program("launch/coupled"), image / MODEL.lstrip("/") / "ocean")
    return image


def prefix_for(ferry, runtime):
    image, shared = make_image(ferry), ["/usr", "/etc", BUILD, ferry.root]
    ferry.environment.update(STOP=str(ferry.directory / "stop"), USER="someone")
    if runtime == "charliecloud":
        # It mounts $TMPDIR, or else the host's /tmp, on /tmp, and allows no other mount there.
        shared = [path for path in shared if not str(path).startswith("/tmp/")]
        return shlex.join(["env", "--unset=TMPDIR", "ch-run", "--no-passwd", f"--set-env=PATH={MODEL}:/usr/bin",
                           *(f"--bind={path}" for path in shared), str(image), "--"])
    binds = " ".join(f"--bind {path} {path}" for path in shared)
    return (f"bwrap --ro-bind {image} / --dev /dev --proc /proc --ro-bind /sys /sys --tmpfs /tmp {binds} "
            f"--setenv PATH {MODEL}:/usr/bin")


EXPECTED = [f"{rank} - application 0 of sum 0 in work, tide unset" for rank in range(2)]


@pytest.mark.parametrize("launcher", ["local", "ssh"])
@pytest.mark.parametrize("runtime", ["charliecloud", "bubblewrap"])
def test_ranks_move_between_containers(ferry, runtime, launcher):
    (ferry.directory / "rsh").write_text(RSH)
    (ferry.directory / "rsh").chmod(0o755)
    nodes = ["--local", 3] if launcher == "local" else ["--ssh", "./rsh", "-H", "127.0.0.[11-13]"]
    job = ferry.start(*nodes, "--spares", 1, "--agent-prefix", prefix_for(ferry, runtime), "ocean")
    before = job.wait_running().rank(0)
    container = os.readlink(f"/proc/{job.node(before['node'])['pid']}/ns/mnt")
    job.drain(before["node"])
    after = job.rank(0)
    assert os.readlink(f"/proc/{after['pid']}/exe") == f"{MODEL}/ocean"
    assert container != os.readlink(f"/proc/{job.node(after['node'])['pid']}/ns/mnt")
    job.kill_node(before["node"])
    (ferry.directory / "stop").touch()
    assert job.wait().ok().lines() == EXPECTED


@pytest.mark.skipif(os.geteuid() != 0, reason="slurmd needs root")
@pytest.mark.privileged
def test_containers_under_slurm(ferry):
    prefix = shlex.quote(prefix_for(ferry, "charliecloud"))
    slurm = ferry.own(Slurm(ferry, 3))
    batch = Batch(slurm, "--nodes=3", "--wrap",
                  f"{FERRY} srun --assume-no-kill --agent-prefix {prefix} -N 2 ocean")
    batch.wait_for_state("n1", "active")
    slurm.command(FERRY, "drain", "n1").ok()
    (ferry.directory / "stop").touch()
    assert batch.sbatch.wait().status == 0, batch.read("err")
    assert sorted(batch.read("out").splitlines()) == EXPECTED


def test_a_failed_launch_leaves_no_agent_under_a_runtime_that_passes_no_signal_on(ferry):
    one_fails = """sh -c 'case "$*" in *local1*) exit 1;; esac; exec "$@"' sh """
    run = ferry.run("--local", 2, "--agent-prefix", one_fails + prefix_for(ferry, "bubblewrap"), "ocean")
    assert run.status == 125
    ferry.wait_all_gone(timeout=20)  # by itself, an agent waits 40 s for a job


def stand_in_for_apptainer(ferry: Any) -> str:
    """Ranks that ran it themselves could not move. tests/applications has the real one."""
    path = ferry.root / "apptainer"
    path.write_text('#!/bin/sh\nwhile [ "$1" != image ]; do shift; done; shift; TIDE=low exec unshare --mount "$@"\n')
    path.chmod(0o755)
    ferry.environment.update(STOP=str(ferry.directory / "stop"))
    return f"{path} exec -B /data image {program('launch/coupled')}"


WITH_IMAGES_VARIABLE = [line.replace("unset", "low") for line in EXPECTED]


@pytest.mark.skipif(os.geteuid() != 0, reason="sshd needs root")
@pytest.mark.privileged
def test_apptainer_exec_goes_round_the_agents_and_ssh_ends(ferry: Any) -> None:
    hosts = ferry.own(SshHosts(ferry, 3))
    job = hosts.start("--host", "host[0-2]", "--spares", 1, *stand_in_for_apptainer(ferry).split()).wait_running()
    wait_until(lambda: not hosts.network.hosts["head"].shell("ss -Ht state established dport = 22"), "ssh to end")
    job.drain("host0")
    (ferry.directory / "stop").touch()
    assert job.wait().ok().lines() == WITH_IMAGES_VARIABLE


@pytest.mark.skipif(os.geteuid() != 0, reason="slurmd needs root")
@pytest.mark.privileged
def test_apptainer_exec_goes_round_the_agents_under_slurm(ferry: Any) -> None:
    command = stand_in_for_apptainer(ferry)
    slurm = ferry.own(Slurm(ferry, 3))
    batch = Batch(slurm, "--nodes=3", "--wrap", f"{FERRY} srun --assume-no-kill -N 2 {command}")
    batch.wait_for_state("n1", "active")
    slurm.command(FERRY, "drain", "n1").ok()
    (ferry.directory / "stop").touch()
    assert batch.sbatch.wait().status == 0, batch.read("err")
    assert sorted(batch.read("out").splitlines()) == WITH_IMAGES_VARIABLE
