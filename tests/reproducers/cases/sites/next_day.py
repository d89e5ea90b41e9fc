"""Adds 1 to the digit in a file that has "day 1", through a mapping, as numpy.memmap would."""

import mmap
import os
import sys

with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
    mapped[4] += 1
    mapped.flush()
    os.fsync(file.fileno())
