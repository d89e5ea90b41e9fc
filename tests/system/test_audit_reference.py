"""The audit in tests/promises must not blame ferry for a wrong run under plain mpirun."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

AUDIT = Path(__file__).resolve().parent.parent / "promises/run"
SENT = ["1 8 aa", "2 8 bb"]


@pytest.mark.parametrize("received", [["1 8 aa", "0 0 0"], ["1 8 aa"], ["2 8 bb", "1 8 aa"], [*SENT, "2 8 bb"]])
def test_a_reference_that_spoils_a_message_is_a_failure_of_the_recorder(tmp_path, received):
    (tmp_path / "plan.json").write_text(json.dumps({"ranks": 2}))
    (tmp_path / "reference").mkdir()
    (tmp_path / "reference/log.0").write_text("".join(f"S 0 1 {message}\n" for message in SENT) + "Z 4\n")
    (tmp_path / "reference/log.1").write_text("".join(f"R 0 0 {message}\n" for message in received) + "Z 4\n")
    done = subprocess.run([sys.executable, AUDIT, "--judge", tmp_path], capture_output=True, text=True)
    assert "the recorder itself failed: the reference under plain mpirun is wrong, from 0 to 1" in done.stdout
    assert done.returncode == 2
