"""What the guests boot: Debian's packages, unpacked under the build directory and never installed."""

import fcntl
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import BUILD

SCRIPTS = Path(__file__).parent / "guest"
# Installing these would start services on the host, or change how it boots.
PACKAGES = ["busybox-static", "nfs-kernel-server", "nfs-common", "rpcbind", "libnfsidmap1",
            "libevent-core-2.1-7", "libwrap0", "libdevmapper1.02.1"]
KERNEL = os.environ.get("FERRY_LAB_KERNEL", "")  # the file of a package, in place of apt's kernel
UNUSED = ["./usr/share", "*/kernel/sound", "*/drivers/gpu", "*/drivers/media", "*/drivers/scsi",
          "*/drivers/net/ethernet", "*/drivers/net/wireless"]
BOOT_MODULES = ["virtio_pci", "virtio_net", "virtio_rng", "virtio_blk",
                "9pnet_virtio", "9p", "overlay", "crc32c_generic", "ext4"]


def run(*command, **options):
    environment = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin", "LC_ALL": "C"}
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, env=environment,
                          **options).stdout


def _download(directory):
    kernel = re.search(r"Depends: (linux-image-\S+)", run("apt-cache", "depends", "linux-image-amd64"))
    assert kernel, "apt knows no kernel: run apt-get update"
    packages = PACKAGES if KERNEL else [kernel[1], *PACKAGES]
    run("apt-get", "download", "-qq", "-o", "APT::Sandbox::User=root", *packages, cwd=directory)
    if KERNEL:
        shutil.copy(KERNEL, directory)
    return directory.glob("*.deb")


def _unpack(packages, root):
    """The links are those of the host's root, which this tree is laid over."""
    for name in "bin", "sbin", "lib":
        (root / "usr" / name).mkdir(parents=True)
        (root / name).symlink_to(f"usr/{name}")
    for package in packages:
        with subprocess.Popen(["dpkg-deb", "--fsys-tarfile", package], stdout=subprocess.PIPE) as tar:
            run("tar", "-xC", root, "--keep-directory-symlink",
                *(f"--exclude={pattern}" for pattern in UNUSED), stdin=tar.stdout)
    run("depmod", "-b", root, *os.listdir(root / "lib/modules"))


def _cached_root():
    """A change to the lists above fetches the packages anew."""
    cache = BUILD / "lab"
    root, contents = cache / "root", cache / "contents"
    cache.mkdir(exist_ok=True)
    with (cache / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not contents.exists() or contents.read_text() != repr([*PACKAGES, *UNUSED, KERNEL]):
            contents.unlink(missing_ok=True)
            shutil.rmtree(root, ignore_errors=True)
            with tempfile.TemporaryDirectory(dir=cache) as downloads:
                _unpack(_download(Path(downloads)), root)
            contents.write_text(repr([*PACKAGES, *UNUSED, KERNEL]))
    return root


class Image:
    """`root` is laid over the host's files. The initramfs is made anew in `directory`."""

    def __init__(self, directory):
        self.root = _cached_root()
        self.version, = os.listdir(self.root / "lib/modules")
        self.kernel = self.root / f"boot/vmlinuz-{self.version}"
        self.initramfs = directory / "initramfs"
        with tempfile.TemporaryDirectory(dir=directory) as tree:
            self._fill(Path(tree))
            run("cpio", "--quiet", "-o", "-H", "newc", "-R", "0:0", "-O", self.initramfs,
                input="\n".join(os.listdir(tree)), cwd=tree)

    def _fill(self, tree):
        shutil.copy(self.root / "bin/busybox", tree)
        shutil.copy(SCRIPTS / "init", tree)
        needed = run("modprobe", "--config", os.devnull, "-d", self.root, "-S", self.version,
                     "--show-depends", "--all", *BOOT_MODULES)
        for position, module in enumerate(dict.fromkeys(re.findall(r"insmod (.*\.ko\S*)", needed))):
            shutil.copy(module, tree / f"module{position:02}")
