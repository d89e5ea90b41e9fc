"""What the other tests rely on in the two examples, shown on Open MPI's own launcher."""

import concurrent.futures

import pytest

from harness import BUILD, SOURCE, example, wait_until


def value(run, name):
    return dict(line.split(" ", 1) for line in run.stdout.splitlines())[name]


@pytest.mark.parametrize("name, settings", [
    ("traffic", ["--wildcard", "--busy-ranks", 1]),
    ("traffic", ["--sinks", 1, "--window", 8]),
    ("ocean", ["--grid", 32]),
])
def test_run_stopped_by_a_file_equals_one_of_as_many_steps(ferry, name, settings):
    command = ["-n", 3, example(name), *settings]
    times = ferry.directory / "times"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        running = pool.submit(ferry.mpirun, *command, "--until", "stop", "--step-times", times)
        wait_until(lambda: times.exists() and times.read_text().count("\n") > 50, "50 steps")
        (ferry.directory / "stop").touch()
        stopped = running.result().ok()
    steps = int(value(stopped, "steps"))
    assert len(times.read_text().splitlines()) == steps + 1
    assert ferry.mpirun(*command, "--steps", steps).ok().stdout == stopped.stdout


def test_generator_digest_covers_state_and_messages_but_not_timing(ferry):
    def digest(*settings):
        return value(ferry.mpirun("-n", 3, example("traffic"), *settings).ok(), "digest")
    plain = digest()
    assert digest("--wildcard", "--window", 4, "--rate", "10K", "--compute", 0.0001) == plain
    assert digest("--divisions", "100K", "--reallocate", "--tune-rate", "100K") == plain
    assert digest("--threads", 2, "--steps", 5) != digest("--steps", 5)
    assert digest("--hubs", 1) != plain
    assert digest("--rewrite", 0.999) != plain
    assert digest("--max-size", 5000) != plain


@pytest.mark.parametrize("settings", [["--rewrite", 1], ["--rewrite", 0.3, "--heavy-ranks", 1,
                                       "--heavy-state", "10K"], ["--rewrite", 0.07, "--wander"]])
def test_generator_computes_the_same_digest_without_its_state(ferry, settings):
    command = ["-n", 2, example("traffic"), *settings]
    assert ferry.mpirun(*command, "--digest-only").ok().stdout == ferry.mpirun(*command).ok().stdout


@pytest.mark.parametrize("settings", [
    [],
    ["--neighbours", 6, "--heavy-ranks", 2, "--heavy-state", "2M", "--rewrite", 0.3,
     "--busy-ranks", 1, "--messages", 2, "--late-pairs", 3, "--alltoall", "--steps", 23],
])
def test_serial_loop_gives_the_digest_of_the_generator(ferry, settings):
    job = ferry.mpirun("-n", 7, example("traffic"), *settings).ok()
    loop = ferry.execute(BUILD / "bench/traffic-digest", 7, *settings).ok()
    assert value(loop, "digest") == value(job, "digest")


def test_generator_records_every_message(ferry):
    ferry.mpirun("-n", 4, example("traffic"), "--steps", 50, "--neighbours", 26, "--large", "1M",
                 "--late-pairs", 2, "--alltoall", "--record", "record").ok()
    checked = ferry.execute(SOURCE / "examples/traffic/check_record.py", "record").ok()
    assert checked.stdout.startswith(f"{4 * (50 * (26 + 1) + 2)} messages")


def test_ocean_is_the_same_on_any_number_of_ranks(ferry):
    runs = [ferry.mpirun("-n", ranks, example("ocean"), "--grid", 50, "--tracers", 20,
                         "--progress", 20, "--history", f"{ranks}.nc").ok() for ranks in (1, 6)]
    assert value(runs[0], "digest") == value(runs[1], "digest")
    assert (ferry.directory / "1.nc").read_bytes() == (ferry.directory / "6.nc").read_bytes()
