"""A moved rank sees nothing older on NFS than it has seen, whatever the destination has cached."""

import pytest

from harness import program

# No entry expires during a test.
LONG_CACHE = "actimeo=600"


@pytest.mark.parametrize("version, options", [
    (3, LONG_CACHE), (4, LONG_CACHE), (3, f"{LONG_CACHE},nocto"),
    pytest.param(4, f"{LONG_CACHE},nocto", marks=pytest.mark.short)])
def test_a_rank_that_returns_to_a_node_sees_its_later_changes(ferry, site, version, options):
    hosts = site(2)
    request = ferry.root / "move-request"
    job = hosts.start("-n", 1, "--spares", 1, program("lab/nfs_generations"),
                      cwd=hosts.nfs(version, options), env={"MOVE_REQUEST": request})
    for host in "host1", "host0", "host1":
        job.wait_for(request.exists, "a request to move")
        job.wait_running().move([0], host)
        request.unlink()
    assert job.wait().ok().stdout == ""


@pytest.mark.parametrize("version", [3, 4])
def test_fortran_knows_its_open_file(ferry, site, version):
    hosts = site(2)
    directory, stop = hosts.nfs(version), ferry.root / "stop"
    assert len({hosts.shell(name, f"stat -c %d {directory}") for name in hosts.names}) == 2
    job = hosts.start("-n", 1, "--spares", 1, program("applications/inquire"), directory, stop)
    job.wait_for_output("started")
    job.wait_running().drain("host0")
    stop.touch()
    job.wait().ok()


@pytest.mark.parametrize("version", [3, 4])
def test_the_loader_finds_a_library_whose_absence_the_destination_has_cached(ferry, site, version):
    hosts = site(2)
    directory, stop = hosts.nfs(version, LONG_CACHE), ferry.root / "stop"
    hosts.shell("host1", "mkdir lib; test ! -e lib/libc.so.6", cwd=directory)
    hosts.shell("host0", "cp /lib/x86_64-linux-gnu/libc.so.6 lib", cwd=directory)
    look = f"LD_LIBRARY_PATH={directory}/lib grep -q {directory}/lib/libc.so.6 /proc/self/maps"
    job = hosts.start("-n", 1, "--spares", 1, "sh", "-ec",
                      f"{look}; echo started; until test -e {stop}; do sleep 1; done; {look}")
    job.wait_for_output("started")
    job.ferry("drain", "host0").ok()
    stop.touch()
    job.wait().ok()
