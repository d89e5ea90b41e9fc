"""A fresh ext4 over the temporary directory. It goes with the caller's mount namespace."""

import os
import subprocess
import tempfile
from pathlib import Path

from .paths import BUILD, SOURCE

SIZE_BYTES = 64 << 30  # the image is sparse
# With these options, the file system is made in about 10 ms and takes 300 KB.
MAKE = ["mkfs.ext4", "-q", "-m", "0", "-J", "size=64", "-O", "sparse_super2,^resize_inode",
        "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0"]


def mount_own_file_system(keep):
    """`keep` is a directory that must exist afterwards."""
    top = Path(tempfile.gettempdir())
    if not os.access("/dev/loop-control", os.W_OK) or top in SOURCE.parents or top in BUILD.resolve().parents:
        return
    with tempfile.NamedTemporaryFile(dir=top) as image:
        image.truncate(SIZE_BYTES)
        subprocess.run([*MAKE, image.name], check=True)
        # Direct I/O leaves nothing unwritten on the machine's disk, which every drain syncs.
        attach = ["losetup", "--direct-io=on", "--find", "--show", image.name]
        device = subprocess.check_output(attach, text=True).strip()
    try:
        subprocess.run(["mount", "-o", "noinit_itable,discard", device, top], check=True)
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)  # once it is unmounted
    (top / "lost+found").rmdir()
    top.chmod(0o1777)
    keep.mkdir(mode=0o700, parents=True, exist_ok=True)
