import os
import re
from datetime import datetime
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[3]
BUILD = SOURCE / os.environ.get("FERRY_BUILD", "build")
FERRY = BUILD / "bin/ferry"
SCRATCH_MOUNT = Path("/var/local/ferry-tmp")


def logs_of_failure(test_name):
    """A new place for each failure, so that a second run keeps the logs of the first."""
    name = re.sub("[^A-Za-z0-9_-]+", ".", test_name)[:150]
    return BUILD / "failures" / f"{datetime.now():%FT%H%M%S.%f}-{name}"


def example(name):
    return BUILD / "examples" / name


def program(group_and_name):
    """What tests/programs/GROUP/NAME.c was built into."""
    return BUILD / "tests/programs" / group_and_name
