import os
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[3]
BUILD = SOURCE / os.environ.get("FERRY_BUILD", "build")
FERRY = BUILD / "bin/ferry"
SCRATCH_MOUNT = Path("/var/local/ferry-tmp")


def example(name):
    return BUILD / "examples" / name


def program(group_and_name):
    """What tests/programs/GROUP/NAME.c was built into."""
    return BUILD / "tests/programs" / group_and_name
