"""A host's own disk, with ext4, which can fail and lose power. Needs root."""

import contextlib
import fcntl
import os
import struct

import pytest

_EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSH, _FIFREEZE, _FITHAW = 0x8004587D, 2, 0xC0045877, 0xC0045878


class Disk:
    """The host sees it at `point`. Its image is in memory at `store`, and both end with the host."""

    def __init__(self, host, point, store, size="128M"):
        if not os.path.exists("/dev/loop-control"):
            pytest.skip("the kernel offers no loop devices")
        self._host, self._point, self._store = host, point, store
        host.shell(f"mount -t tmpfs store {store}; mkfs.ext4 -q -b 4096 -m 0 {store}/image {size} >/dev/null\n"
                   f"fallocate -l {size} {store}/image")
        self._mount()
        host.shell(f"rmdir {point}/lost+found; chmod 777 {point}; sync -f {point}")

    def _mount(self):
        """With so rare commits, nothing is safe by luck. A late zeroing of the inode tables would free room in the store."""
        self._host.shell(f"mount -o loop,commit=600,noauto_da_alloc,noinit_itable {self._store}/image {self._point}")
        self._root = os.open(f"/proc/{self._host.pid}/root{self._point}", os.O_RDONLY)

    def hang(self):
        """Every change waits, until thaw()."""
        fcntl.ioctl(self._root, _FIFREEZE, 0)

    def thaw(self):
        with contextlib.suppress(OSError):
            fcntl.ioctl(self._root, _FITHAW, 0)

    def fail_writes(self):
        """New data is taken into the cache, and fails on its way to the disk."""
        self._host.shell(f"sync -f {self._point}; fstrim {self._point}\n"
                         f"mount -o remount,size=$(du -k {self._store}/image | cut -f1)k {self._store}")

    def mend_writes(self):
        self._host.shell(f"mount -o remount,size=50% {self._store}")

    def die(self):
        """It gives I/O errors from now on, and keeps only what it had been given."""
        self.thaw()
        fcntl.ioctl(self._root, _EXT4_IOC_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSH))

    def remount(self):
        """After die(), as at a boot. It is a copy, since the kernel may keep the old mount for a while."""
        os.close(self._root)
        self.mend_writes()
        self._host.shell(f"umount --lazy {self._point}; cd {self._store}; cp image copy; mv copy image")
        self._mount()

    def close(self):
        self.thaw()
        os.close(self._root)
