"""Keeps tests apart that cannot share the machine. Each claim is a byte of /dev/null."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterable, Iterator


@contextlib.contextmanager
def _claimed(kind: int, numbers: Iterable[int]) -> Iterator[None]:
    # A lock of the process would end as soon as `subprocess` closes a descriptor of /dev/null.
    with open(os.devnull, "r+b") as claims:
        for number in sorted(numbers):
            fcntl.fcntl(claims, fcntl.F_OFD_SETLKW, struct.pack("hhqqq", kind, os.SEEK_SET, number, 1, 0))
        yield


def own_cores(cores: Iterable[int]) -> contextlib.AbstractContextManager[None]:
    """For a test that needs these cores, or overloads them."""
    return _claimed(fcntl.F_WRLCK, cores)
