"""Changes its terminal's settings, and writes every byte value in large blocks until it is told to stop."""
import os
import sys
import termios
import time
from pathlib import Path

again = os.open("/dev/stdout", os.O_WRONLY)
modes = termios.tcgetattr(1)
modes[3] ^= termios.ECHO
termios.tcsetattr(1, termios.TCSANOW, modes)
termios.tcsetwinsize(1, (40, 132))
modes = termios.tcgetattr(1)
block = bytes(range(256)) * 400
blocks = 0
Path("ready").touch()
while not Path("stop").exists():
    assert os.write(again if blocks % 2 else 1, block) == len(block)
    blocks += 1
    time.sleep(0.002)
assert termios.tcgetattr(1) == modes and termios.tcgetwinsize(again) == (40, 132)
print(blocks, file=sys.stderr)
