"""What the ranks that MPI_Comm_split_type puts together may share besides a window's bytes, as under mpirun."""

import pytest

from harness import Ferry

PYTHON = "/usr/bin/python3"
NODE = """if True:
        import ctypes, mmap, os, tempfile, time
        from mpi4py import MPI
        node = MPI.COMM_WORLD.Split_type(MPI.COMM_TYPE_SHARED)"""


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_a_node_finds_its_leaders_temporary_file(ferry: Ferry) -> None:
    script = NODE + """
        with tempfile.NamedTemporaryFile() as file:
            print(os.path.exists(node.bcast(file.name)))
            node.Barrier()"""
    run = ferry.run("--local", 1, "-n", 2, PYTHON, "-c", script, env={"TMPDIR": ""})
    assert run.lines() == ["True", "True"]


@open_bug("only a window's memory moves as the group's")
def test_a_node_that_maps_its_leaders_memory_is_drained(ferry: Ferry) -> None:
    script = NODE + """
        with tempfile.NamedTemporaryFile() as own:
            own.truncate(4096)
            with open(node.bcast(own.name), "r+b") as file:
                table = mmap.mmap(file.fileno(), 0)
            node.Barrier()
        print("mapped", flush=True)
        while not os.path.exists("stop"):
            time.sleep(0.01)"""
    job = ferry.start("--local", 2, "--spares", 1, "-n", 2, PYTHON, "-c", script)
    job.wait_for_output("mapped", 2)
    drain = job.ferry("drain", "local0")
    (ferry.directory / "stop").touch()
    job.wait()
    drain.ok()


@open_bug("the kernel looks for the mutex's owner in the waiter's pid namespace")
def test_a_rank_waits_for_a_mutex_with_priority_inheritance(ferry: Ferry) -> None:
    """It asks the kernel itself, since the C library would hang."""
    script = NODE + """
        SYS_futex, FUTEX_TRYLOCK_PI = 202, 8
        window = MPI.Win.Allocate_shared(4, comm=node)
        owner = ctypes.c_int.from_buffer(window.Shared_query(0)[0])
        owner.value = node.bcast(os.getpid())
        node.Barrier()
        if node.rank == 1:
            ctypes.CDLL(None, use_errno=True).syscall(SYS_futex, ctypes.byref(owner), FUTEX_TRYLOCK_PI)
            print(os.strerror(ctypes.get_errno()))
        node.Barrier()"""
    expected = ferry.mpirun("-n", 2, PYTHON, "-c", script).stdout
    assert ferry.run("--local", 1, "-n", 2, PYTHON, "-c", script).stdout == expected


def test_a_window_without_the_lowest_rank_needs_no_room_on_its_node(ferry: Ferry) -> None:
    script = NODE + """
        import socket
        obstacle = node.rank == 0 and socket.create_server(("127.0.0.1", 0))
        others = node.Split(node.rank > 0)
        while not os.path.exists("share"):
            time.sleep(0.01)
        MPI.Win.Allocate_shared(8, comm=others).Free()
        node.Barrier()
        print(others.size)"""
    job = ferry.start("--local", 3, "--spares", 2, "-n", 3, "--node-timeout", 30, PYTHON, "-c", script)
    job.wait_running().move([1], "local1")
    job.move([2], "local2")
    assert job.ferry("drain", "local0", "--oversubscribe").status == 1  # which leaves it closed
    (ferry.directory / "share").touch()
    assert sorted(job.wait().ok().lines()) == ["1", "2", "2"]
