"""What users of DMTCP, MANA and CRIU have reported moves rightly, or is refused by name."""

import re
from pathlib import Path
from typing import Any

import pytest

from harness import SOURCE, Cluster, program

NAMES = re.findall(r"NAMED\((?!function)(\w+)\)", (SOURCE / "tests/programs/reports/reported.c").read_text())
REFUSALS = {"stopped_child": "stopped", "system_v_memory": "System V", "pidfd_of_child": "pidfd",
            "message_queue": "POSIX message queue"}
NEED_CONNECTIONS = {"unused_datagram_socket", "datagram_sender"}
NEED_OWN_HOSTS = {"named_semaphore", "message_queue", "system_v_memory"}  # these make objects of the whole host


@pytest.mark.parametrize("name", NAMES)
def test_a_reported_program_moves_or_is_refused_by_name(ferry: Any, request: pytest.FixtureRequest, name: str) -> None:
    wish = ferry.root / "move-request"
    arguments = ["-n", 1, "--spares", 1, "-x", f"MOVE_REQUEST={wish}", program("reports/reported"), name]
    if name in NEED_OWN_HOSTS:
        request.getfixturevalue("namespaces")
        job, spare = ferry.own(Cluster(ferry, 2, private_directory=Path("/dev/shm"))).start(*arguments), "host1"
    else:
        job, spare = ferry.start("--local", 2, *arguments), "local1"
    job.wait_for(wish.exists, "a request to move")
    job.wait_running()
    if name in REFUSALS:
        assert REFUSALS[name] in job.refusal(0, spare)
    else:
        options = ["--accept", "connections"] if name in NEED_CONNECTIONS else []
        assert job.move([0], spare, *options)["moves"][-1]["outcome"] == "committed"
    wish.unlink()
    assert "passed\n" in job.wait().ok().stderr
