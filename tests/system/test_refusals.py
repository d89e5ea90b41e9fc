"""Ranks that cannot move are refused by name and run on, and `ferry check` says what to change."""

import shutil
from pathlib import Path

import pytest

from harness import FERRY, program
from harness.kernel import denying

ENDLESS = [program("launch/ends"), "never"]
WITHOUT_USER_NAMESPACES = [
    "unshare", "--map-current-user", "--keep-caps", "sh", "-c",
    "echo 0 > /proc/sys/user/max_user_namespaces && "
    'exec setpriv --inh-caps=-all --ambient-caps=-all --bounding-set=-all "$@"', "sh"]


def refusal(job, node):
    (move,) = job.wait_running().ferry("move", "--json", 0, "--to", node).json()["moves"]
    assert move["outcome"] == "refused" and move["freeze_seconds"] == 0
    return move["reason"]


def finish(ferry, job):
    (ferry.directory / "stop").touch()
    job.wait().ok()


def test_check_passes_here(ferry):
    report = ferry.command("check", "--json").ok().json()
    assert report["ok"] and "move" in [check["name"] for check in report["checks"]]
    ferry.check_nothing_left()


def test_check_says_how_to_switch_user_namespaces_on(ferry):
    checked = ferry.execute(*WITHOUT_USER_NAMESPACES, FERRY, "check")
    assert checked.status == 1 and "sysctl user/max_user_namespaces=" in checked.stdout


def test_without_user_namespaces_a_job_runs_but_does_not_move(ferry):
    job = ferry.spawn(*WITHOUT_USER_NAMESPACES, FERRY, "run", "--local", 2, "--spares", 1, *ENDLESS)
    job.wait_for(lambda: '"running"' in ferry.command("status", "--json").stdout, "the job to run")
    assert "user namespace" in ferry.command("move", "--json", 0, "--to", "local1").stdout
    finish(ferry, job)


@pytest.mark.parametrize("prefix, fix", [
    (WITHOUT_USER_NAMESPACES, "sysctl user/max_user_namespaces="),
    (denying("clone3", "ENOSYS"), "clone3: allow it in the container's seccomp profile")],
    ids=["user_namespaces", "clone3"])
def test_where_no_rank_can_move_the_launcher_gives_the_fix_once(ferry, prefix, fix):
    job = ferry.spawn(*prefix, FERRY, "run", "--local", 3, "-n", 6, *ENDLESS)
    job.wait_for(lambda: fix in job.stderr, "the fix")
    job.wait_for(lambda: '"running"' in ferry.command("status", "--json").stdout, "the job to run")
    finish(ferry, job)
    assert job.stderr.count("cannot move") == 1


@pytest.mark.parametrize("script, reason", [
    ('exec 7<>/dev/udp/127.0.0.1/9; "$@" 7<&-; true', "its wrapper (bash"),
    ('exec 7<>/dev/udp/127.0.0.1/9; exec "$@"', "foreign socket to 127.0.0.1 port 9")])
def test_what_a_wrapper_leaves_behind(ferry, script, reason):
    job = ferry.start("--local", 2, "--spares", 1, "bash", "-c", script, "bash", *ENDLESS)
    assert reason in refusal(job, "local1")
    finish(ferry, job)


def test_a_wrapper_that_ends_in_exec_is_no_obstacle(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "sh", "-c", 'exec env X=1 "$@"', "sh", *ENDLESS)
    job.wait_running().move([0], "local1")
    finish(ferry, job)


def test_a_wrapper_with_a_preload_of_its_own_is_no_obstacle(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "env", "LD_PRELOAD=libm.so.6", *ENDLESS)
    job.wait_running().move([0], "local1")
    finish(ferry, job)


def test_a_program_that_is_rebuilt_in_mid_run_still_moves(ferry):
    copy = Path(shutil.copy(ENDLESS[0], ferry.directory))
    job = ferry.start("--local", 2, "--spares", 1, copy, "never").wait_running()
    copy.unlink()
    shutil.copy("/bin/false", copy)
    for node in "local1", "local0":
        job.move([0], node)
    finish(ferry, job)


def test_a_different_program_at_the_destination(ferry, cluster):
    hosts, directory = cluster(3), ferry.make_directory(ferry.root / "bin")
    shutil.copy(ENDLESS[0], directory)
    for name, change in ("host1", "echo >>"), ("host2", "touch"):
        hosts.network.make_private(name, directory)
        hosts.network.hosts[name].shell(f"cp {ENDLESS[0]} {directory}; {change} {directory}/ends")
    job = hosts.start("-n", 1, "--spares", 2, "--same-everywhere", directory, directory / "ends", "never")
    for node, differs in ("host1", True), ("host2", False):
        (move,) = job.wait_running().move([0], node)["moves"]
        assert ("keeps its own ends" in move["warning"]) == differs
        assert Path(f"/proc/{job.rank(0)['pid']}/exe").read_bytes() == Path(ENDLESS[0]).read_bytes()
    finish(ferry, job)


def test_a_local_file_that_two_ranks_write_does_not_become_two(ferry, cluster):
    hosts, directory = cluster(2), ferry.make_directory(ferry.root / "local")
    hosts.network.make_private("host1", directory)
    job = hosts.start("-n", 2, "--spares", 1, "sh", "-c", f'exec "$@" 7>>{directory}/log', "sh", *ENDLESS)
    moved = job.wait_running().ferry("move", "--json", 0, "--to", "host1")
    assert moved.status == 1 and "--accept local-sharing" in moved.stdout
    finish(ferry, job)
    assert hosts.network.hosts["host1"].shell(f"ls -A {directory}") == ""


@pytest.mark.parametrize("kind", ["named", "unlinked"])
def test_memory_that_two_ranks_share_does_not_become_two(ferry, cluster, kind):
    hosts, directory = cluster(2), ferry.make_directory(ferry.root / "local")
    hosts.network.make_private("host1", directory)
    job = hosts.start("-n", 2, "--spares", 1, "--independent-ranks", program("moves/shared_counter"), directory / "count", kind)
    job.wait_for_output("ready")
    moved = job.wait_running().ferry("move", "--json", 0, "--to", "host1")
    assert moved.status == 1 and f"{directory}/count" in moved.json()["moves"][0]["reason"]
    finish(ferry, job)


@pytest.fixture
def mixed_cpus(cluster):
    """To its agent, host1 seems to lack AVX2."""
    if " avx2 " not in Path("/proc/cpuinfo").read_text():
        pytest.skip("this CPU has no AVX2 to hide")
    return cluster(2, wrappers={"host1": ["env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2"]})


def test_a_lesser_cpu(ferry, mixed_cpus):
    job = mixed_cpus.start("-n", 1, "--spares", 1, *ENDLESS)
    assert "CPU lacks AVX2" in refusal(job, "host1")
    finish(ferry, job)


def test_the_common_cpu_counts_a_node_that_another_has_asked(cluster) -> None:
    """With over 16 nodes the launcher asks only some, and host0 answers for host1."""
    if " avx2 " not in Path("/proc/cpuinfo").read_text():
        pytest.skip("this CPU has no AVX2 to hide")
    hosts = cluster(17, wrappers={"host1": ["env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2"]})
    command = "-n", 1, "--spares", 16, "--common-cpu", "/lib64/ld-linux-x86-64.so.2", "--help"
    levels = hosts.start(*command).wait().ok().stdout
    assert "x86-64-v2 (supported" in levels and "x86-64-v3 (supported" not in levels
    hosts.kill("host1")
    failed = hosts.start(*command).wait()
    assert failed.status == 125 and "cannot use node host1:" in failed.stderr


def test_a_job_on_the_common_cpu_moves_anywhere(ferry, mixed_cpus):
    job = mixed_cpus.start("-n", 1, "--spares", 1, "--common-cpu", "sh", "-c",
                           '/lib64/ld-linux-x86-64.so.2 --help; exec "$@"', "sh", *ENDLESS)
    for node in "host1", "host0", "host1":
        job.wait_running().move([0], node)
    finish(ferry, job)
    assert "x86-64-v2 (supported" in job.stdout and "x86-64-v3 (supported" not in job.stdout


def test_the_common_cpu_is_all_that_a_program_sees_when_it_asks_the_cpu_itself(ferry, mixed_cpus):
    job = mixed_cpus.start("-n", 1, "--spares", 1, "--common-cpu", program("moves/cpu_questions"), "stop")
    job.wait_running().move([0], "host1")
    finish(ferry, job)
    assert job.stdout.count(" avx=1 fma=1 avx2=0 builtin_avx2=0\n") == 2


@pytest.mark.parametrize("command, cause", [
    ([program("moves/cramped_cpuid")], "could not hide features from the program"),
    (["env", "-u", "LD_AUDIT", *ENDLESS], "without LD_AUDIT"),
    (["env", "-u", "GLIBC_TUNABLES", *ENDLESS], "another variable")])
def test_a_rank_that_sees_more_than_the_common_cpu(ferry, mixed_cpus, command, cause):
    job = mixed_cpus.start("-n", 1, "--spares", 1, "--common-cpu", *command)
    reason = refusal(job, "host1")
    assert "CPU lacks AVX2" in reason and cause in reason
    accepts_only(ferry, job, "host1", "cpu")


def accepts_only(ferry, job, node, loss):
    """The move and its dry run are refused, and the refusal names what to accept."""
    job.wait_running()
    for options in ["--dry-run"], []:
        refused = job.ferry("drain", "--json", *options, job.status()["ranks"][0]["node"])
        assert refused.status == 1 and f"--accept {loss}" in refused.json()["moves"][-1]["reason"]
    job.ferry("move", 0, "--to", node, "--accept", loss).ok()
    finish(ferry, job)


def test_a_rank_in_a_mount_namespace_of_its_own(ferry):
    job = ferry.start("--local", 2, "--spares", 1, "unshare", "--map-current-user", "--mount", *ENDLESS)
    assert "a mount namespace of its own" in refusal(job, "local1")
    finish(ferry, job)


def test_a_lower_hard_limit_at_the_destination(ferry, cluster):
    hosts = cluster(2, wrappers={"host1": ["prlimit", f"--stack={16 << 20}"]})
    accepts_only(ferry, hosts.start("-n", 1, "--spares", 1, *ENDLESS), "host1", "limits")


def test_fewer_processes_at_the_destination_are_no_obstacle(ferry, cluster):
    hosts = cluster(2, wrappers={"host1": ["prlimit", "--nproc=20000", "--sigpending=20000"]})
    job = hosts.start("-n", 1, "--spares", 1, *ENDLESS)
    job.wait_running().move([0], "host1")
    finish(ferry, job)


def test_an_unknown_loss_is_bad_usage(ferry):
    refused = ferry.command("drain", "local0", "--accept", "everything")
    assert refused.status == 2 and "limits" in refused.stderr
