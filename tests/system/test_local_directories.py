"""A rank moves only if the local directories in which it works will look the same afterwards."""

from harness import program
from harness.own_disks import hosts  # noqa: F401
from harness.steps import Steps


def test_a_large_tree_is_compared_to_its_last_file(ferry, hosts):
    """As a Python environment that each node has installed for itself."""
    hosts.stage(["host0", "host1"], "for i in $(seq 10 34); do mkdir $i; (cd $i; seq 1000 | xargs touch); done; echo 1 >34/last")
    hosts.stage(["host1"], "echo 2 >34/last")
    steps = Steps(ferry, hosts, "pass", "pass")
    assert f"different file at {ferry.directory}/34/last" in steps.job.refusal(0, "host1")
    hosts.stage(["host1"], "echo 1 >34/last; mkdir 34/__pycache__")
    steps.move("host1")
    steps.finish()


def test_the_log_of_a_process_outside_the_job_is_no_difference(ferry, hosts):
    for name in "host0", "host1":
        ferry.spawn("sh", "-c", f"exec 7>{name}.out; echo open; exec sleep 1000",
                    inside=hosts.network.inside(name)).wait_for_output("open")
    steps = Steps(ferry, hosts, "pass", "pass")
    steps.move("host1")
    steps.finish()


def test_stale_copies_wait_above_the_ranks_directories(ferry, hosts):
    hosts.stage(hosts.names, "mkdir run")
    job = hosts.start("-n", 1, "--spares", 2, "env", "-C", "run", "sh", "-ec", 'echo data >out; exec "$@"', "sh",
                      program("launch/ends"), "never").wait_running()
    job.drain("host0", "--to", "host1")
    assert hosts.shell("host0", "ls -A run; cat .ferry-stale-*/.ferry-stale-*-out") == "data\n"
    job.ferry("undrain", "host0").ok()
    job.move([0], "host0")
    assert hosts.shell("host0", "find . -mindepth 1").split() == ["./run", "./run/out"]
    job.ferry("stop")
    job.wait()
