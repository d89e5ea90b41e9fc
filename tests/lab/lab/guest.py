"""One QEMU guest, in software emulation. Commands reach it by ssh, on a network of their own."""

import re
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness import Finished, wait_until
from harness.processes import TIMEOUT_SECONDS

from .image import run

BOOT_SECONDS = 600
DISK_GIGABYTES = 4
# Guests read the host's time-stamp counter, and the kernel's BogoMIPS are twice its MHz.
TSC_KILOHERTZ = round(500 * float(re.search(r"bogomips\s*: (\S+)", Path("/proc/cpuinfo").read_text())[1]))
# On a busy host a guest would fail the checks of its timers, or measure a wrong rate for its clock.
KERNEL_OPTIONS = ("console=ttyS0 quiet panic=-1 mitigations=off cryptomgr.notests "
                  f"tsc=reliable tsc_early_khz={TSC_KILOHERTZ} no_timer_check")
# With a host thread for each core, QEMU 7.2 hangs now and then as the guest's kernel boots.
ACCELERATOR = "tcg,thread=single"
# Not even a killed test run leaves a guest behind.
DIES_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]


@dataclass(frozen=True)
class Machine:
    """`cpu` is a model of `qemu-system-x86_64 -cpu help`. Each NUMA node is a socket."""

    cpu: str = "Haswell"
    numa_nodes: int = 2
    cores_per_node: int = 1
    megabytes_per_node: int = 1024

    def options(self):
        cores, megabytes = self.cores_per_node, self.megabytes_per_node
        yield from ("-cpu", self.cpu, "-m", f"{self.numa_nodes * megabytes}M",
                    "-smp", f"sockets={self.numa_nodes},cores={cores},threads=1")
        for node in range(self.numa_nodes):
            yield from ("-object", f"memory-backend-ram,id=ram{node},size={megabytes}M", "-numa",
                        f"node,cpus={node * cores}-{(node + 1) * cores - 1},memdev=ram{node}")


def escaped(path):
    """For a value in one of QEMU's lists of options."""
    return str(path).replace(",", ",,")


class Guest:
    """`inside` is the prefix that runs a command there as root, without the caller's environment."""

    def __init__(self, lab, number, machine, network_options):
        self.number, self.machine = number, machine
        self.address = f"10.201.0.{number + 1}"
        self._console = lab.directory / f"console{number}"
        self._control = lab.directory / f"ssh{number}"
        self._control.unlink(missing_ok=True)
        self._undo = []
        ssh = ["ssh", "-F", lab.directory / "ssh_config", "-S", self._control]
        self.inside = [Path(__file__).parent / "enter", lab.directory / "ssh_config", self._control]
        ours, theirs = socket.socketpair()
        with ours, theirs, self._console.open("w") as log:
            self._qemu = self._start_qemu(lab, network_options, theirs, log)
            self._ssh = subprocess.Popen([*DIES_WITH_PARENT, *ssh, "-MN", "-o", "ProxyCommand=-", "guest"],
                                         stdin=ours, stdout=ours, stderr=log)

    def _start_qemu(self, lab, network_options, ssh_socket, log):
        disk = lab.directory / f"disk{self.number}"
        disk.unlink(missing_ok=True)
        run("mkfs.ext4", "-q", "-E", "lazy_journal_init,lazy_itable_init", disk, f"{DISK_GIGABYTES}G")
        directories = {"host": "/,readonly=on", "packages": f"{escaped(lab.image.root)},readonly=on",
                   "share": escaped(lab.share)}
        return subprocess.Popen([
            *DIES_WITH_PARENT, "qemu-system-x86_64", "-accel", ACCELERATOR, "-M", "q35",
            "-nodefaults", "-display", "none", "-no-reboot", *self.machine.options(),
            "-kernel", lab.image.kernel, "-initrd", lab.image.initramfs, "-append", KERNEL_OPTIONS,
            "-serial", "stdio", "-device", "virtio-rng-pci",
            "-drive", f"file={escaped(disk)},format=raw,if=virtio,cache=unsafe",
            *(word for tag, path in directories.items() for word in (
                "-virtfs", f"local,mount_tag={tag},security_model=none,multidevs=remap,path={path}")),
            *network_options,
            "-device", f"virtio-net-pci,netdev=lan,mac=52:54:00:00:00:{self.number:02x},romfile=",
            "-chardev", f"socket,id=ssh,fd={ssh_socket.fileno()}",
            "-netdev", "user,id=control,restrict=on,ipv6=off,guestfwd=tcp:10.0.2.100:22-chardev:ssh",
            "-device", "virtio-net-pci,netdev=control,romfile="],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, pass_fds=[ssh_socket.fileno()],
            # The kernel may share the cores equally among sessions, and each process of a system test has one.
            start_new_session=True)

    def is_running(self):
        return self._qemu.poll() is None and self._ssh.poll() is None

    def console_lines(self):
        """Without QEMU's list of the CPU model's features that it cannot emulate."""
        return [line for line in self._console.read_text(errors="replace").splitlines()
                if "TCG doesn't support" not in line]

    def wait_for(self, condition, what):
        def holds():
            assert self.is_running(), f"guest {self.address} ended before {what}"
            return condition()
        wait_until(holds, what, BOOT_SECONDS)

    def wait_booted(self):
        self.wait_for(self._control.exists, "its ssh server started")

    def shell(self, script, *arguments):
        """Runs the script as root, and returns its output. It must succeed."""
        done = subprocess.run([*self.inside, "sh", "-ec", script, "sh", *map(str, arguments)], text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=TIMEOUT_SECONDS)
        return Finished(done.returncode, done.stdout, done.stderr).ok().stdout

    def change(self, script, undo):
        """For a change to the guest itself, which later tests use too. `undo` runs after the test."""
        self._undo.insert(0, undo)
        return self.shell(script)

    def undo_changes(self):
        scripts, self._undo = self._undo, []
        self.shell("\n".join(scripts))

    def power_off(self):
        for process in self._qemu, self._ssh:
            process.kill()
            process.wait()
