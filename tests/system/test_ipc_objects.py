"""Objects of a node that a rank knows only by an id or a name travel with it, or refuse its move."""

import ctypes
import secrets

import pytest

from harness.scripted_ranks import ScriptedRanks

C_LIBRARY = "import ctypes; c = ctypes.CDLL(None); c.sem_open.restype = ctypes.c_void_p"


def start(ferry, starter, *layout):
    ranks = ScriptedRanks(ferry.make_directory(ferry.root / "orders"), lambda *words: starter(*layout, *words))
    ranks.must(0, C_LIBRARY)
    return ranks


def reason_to_stay(ranks, node, *options):
    return ranks.job.ferry("move", 0, "--to", node, "--json", *options).json()["moves"][-1]["reason"]


@pytest.mark.parametrize("kind, make, remove", [
    ("semaphore set", "c.semget(0, 1, 0o600)", "c.semctl(id, 0, 0)"),
    ("message queue", "c.msgget(0, 0o600)", "c.msgctl(id, 0, None)"),
    ("shared memory segment", "c.shmget(0, 4096, 0o600)", "c.shmctl(id, 0, None)")])
def test_a_system_v_object_refuses_a_move_until_it_is_removed(ferry, kind, make, remove):
    ranks = start(ferry, ferry.start, "--local", 2, "-n", 1, "--spares", 1)
    number = ranks.run(0, f"result = id = {make}")
    try:
        assert f"{kind} with the id {number}," in reason_to_stay(ranks, "local1")
        assert reason_to_stay(ranks, "local1", "--accept", "ipc-objects") == ""
        assert "--accept ipc-objects" in reason_to_stay(ranks, "local0")
    finally:
        assert ranks.run(0, f"result = {remove}") == "0"
    assert reason_to_stay(ranks, "local0") == ""
    ranks.finish()


def test_a_semaphore_of_a_process_outside_the_job_refuses_a_move_once_the_rank_has_used_it(ferry):
    ranks = start(ferry, ferry.start, "--local", 2, "-n", 1, "--spares", 1)
    c = ctypes.CDLL(None)
    number = c.semget(0, 1, 0o666)
    try:
        ranks.must(0, f"assert c.semop({number}, bytes([0, 0, 1, 0, 0, 0]), 1) == 0")
        assert f"semaphore set with the id {number}," in reason_to_stay(ranks, "local1")
    finally:
        c.semctl(number, 0, 0)
    ranks.finish()


def test_an_open_message_queue_without_a_name_is_an_obstacle(ferry):
    ranks = start(ferry, ferry.start, "--local", 2, "-n", 1, "--spares", 1)
    name = f"b'/{secrets.token_hex(8)}'"
    ranks.must(0, f"queue = c.mq_open({name}, os.O_RDWR | os.O_CREAT, 0o600, None); assert c.mq_unlink({name}) == 0")
    assert "it has the POSIX message queue" in reason_to_stay(ranks, "local1")
    ranks.job.wait_for(lambda: "message queue" in (ranks.job.rank(0)["obstacle"] or ""), "the obstacle")
    ranks.must(0, "os.close(queue)")
    assert reason_to_stay(ranks, "local1") == ""
    ranks.finish()


@pytest.fixture
def hosts(cluster):
    hosts = cluster(2)
    for name in hosts.names:
        hosts.network.hosts[name].shell("mount -t tmpfs -o mode=1777 private /dev/shm")
    return hosts


def test_closed_posix_objects_travel(ferry, hosts):
    ranks = start(ferry, hosts.start, "-n", 1, "--spares", 1)
    name = f"b'/{secrets.token_hex(8)}'"
    semaphore = f"s = ctypes.c_void_p(c.sem_open({name}, os.O_CREAT, 0o600, 0)); "
    memory = f"m = c.shm_open({name}, os.O_CREAT | os.O_RDWR, 0o600); "
    ranks.must(0, semaphore + memory + "c.sem_post(s); c.sem_close(s); os.write(m, b'kept'); os.close(m)")
    ranks.job.move([0], "host1")
    assert ranks.run(0, semaphore + memory + "result = c.sem_trywait(s), os.read(m, 9)") == "(0, b'kept')"
    ranks.finish()


def test_a_closed_semaphore_that_two_ranks_use_refuses_a_move(ferry, hosts):
    ranks = start(ferry, hosts.start, "-n", 2, "--spares", 1)
    for rank in (0, 1):
        ranks.must(rank, C_LIBRARY + "; c.sem_close(ctypes.c_void_p(c.sem_open(b'/turn', os.O_CREAT, 0o600, 1)))")
    assert "began on one node with rank 1" in reason_to_stay(ranks, "host1")
    ranks.must(0, "c.sem_unlink(b'/turn')")
    # Both ranks know the name, and may meet there again.
    assert "began on one node with rank 1" in reason_to_stay(ranks, "host1")
    assert reason_to_stay(ranks, "host1", "--accept", "local-sharing") == ""
    ranks.finish()
