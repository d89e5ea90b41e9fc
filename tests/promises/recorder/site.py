"""What a plan may ask of the site: name servers, a file server, a TMPDIR of the job's, and memory limits."""

import os
import re
import socket
import subprocess
import threading
import time
from pathlib import Path

from .gpus import GPU_BOOT_SCRIPT
from .lab import DISK, ROOT, Host, shell

C_LIBRARY = Path("/usr/lib/x86_64-linux-gnu/libc.so.6")
NAME_SERVERS = ["10.90.0.253", "10.90.0.254"]
CACHES = ",kernel_cache,attr_timeout=600,entry_timeout=600,negative_timeout=600"
TMPDIRS = {"shared": ROOT / "work/tmp", "local": DISK / "user/tmp", "server": ROOT / "project/tmp"}


def own_cgroup():
    """The caller's memory cgroup, and the name of the limit's file."""
    lines = Path("/proc/self/cgroup").read_text()
    if match := re.search(":memory:(.*)", lines):
        return Path("/sys/fs/cgroup/memory" + match[1]), "memory.limit_in_bytes"
    return Path("/sys/fs/cgroup" + re.search("^0::(.*)", lines, re.M)[1]), "memory.max"


def remove_cgroups(prefix):
    """From outside, once the job's processes are gone."""
    for cgroup in own_cgroup()[0].glob(f"{prefix}-*"):
        for _ in range(100):
            try:
                cgroup.rmdir()
                break
            except OSError:
                time.sleep(0.1)


def stage_input(directory):
    """A script."""
    return f"mkdir -p -m 1777 {directory}; seq 1000 >{directory}/staged; touch -d 2020-01-01 {directory}/staged"


class Site:
    def __init__(self, plan, cgroup_prefix):
        self.plan, self.cgroup_prefix = plan, cgroup_prefix
        self.project_clients = {}  # each host's own FUSE process
        self.dead_name_servers = []
        self.tmpdir = TMPDIRS.get(plan["tmpdir"])

    def set_up(self, lab):
        if self.plan["name_servers"]:
            self._start_name_servers(lab)
        if "project" in self.plan["load"]["with"] or self.plan["caching"]:
            self._start_file_server(lab)
        if self.tmpdir:
            lab.environment["TMPDIR"] = str(self.tmpdir)
            if self.plan["tmpdir"] != "local":
                shell(stage_input(self.tmpdir))

    def boot_script(self, host):
        lines = []
        if self.plan["name_servers"]:
            lines += [f"mount --bind {ROOT}/no-hosts /etc/hosts", f"mount --bind {ROOT}/resolv.conf /etc/resolv.conf"]
        if self.project_clients:  # a host sees no other host's mount
            lines += [f"mount --bind {ROOT}/clients/{host.name} {ROOT}/project", f"umount {ROOT}/clients/*"]
        if self.plan["own_cpus"]:  # ferry claims CPUs by locks on this file
            lines += ["mknod -m 666 /run/full c 1 7", "mount --bind /run/full /dev/full"]
        if self.plan["tmpdir"] == "local":
            lines.append(stage_input(self.tmpdir))
        if "system_disk_killer" in self.plan["actors"]:
            image = "/run/system-disk"
            lines += [f"mkfs.ext4 -q -d {ROOT}/programs {image} 32M >&2", f"mount -o loop {image} {ROOT}/programs"]
        if "diary" in self.plan["load"]["with"]:  # for the heartbeats
            lines += [f"ip link add {host.name} type bridge", f"ip link add sign master {host.name} type veth"]
        if "device" in self.plan["load"]["with"]:
            lines.append(GPU_BOOT_SCRIPT)
        if "syslog" in self.plan["actors"]:
            lines.append(f"install -d {DISK}/log; mount --bind {DISK}/log /var/log")
        if "library" in self.plan["load"]["with"] and (host.boots > 1 or host.name not in ["head", *self.plan["homes"]]):
            lines.append(f"mount --bind -o ro {self._patched_library(host)} {C_LIBRARY}")
        return "\n".join(lines)

    @staticmethod
    def _patched_library(host: Host) -> Path:
        """A C library whose gnu_get_libc_release names this host and boot."""
        path, original = ROOT / f"images/libc.{host.name}.{host.boots}", C_LIBRARY.read_bytes()
        if b"\0stable\0" not in original:
            raise RuntimeError("the C library has no release to change")
        path.write_bytes(original.replace(b"\0stable\0", b"\0%03d%03d\0" % (host.number, host.boots)))
        path.chmod(0o755)
        return path

    def _start_name_servers(self, lab):
        (ROOT / "no-hosts").write_text("127.0.0.1 localhost\n")
        (ROOT / "resolv.conf").write_text("".join(f"nameserver {address}\n" for address in NAME_SERVERS))
        addresses = {name.encode(): socket.inet_aton(host.address()) for name, host in lab.hosts.items()}
        for address in NAME_SERVERS:
            shell(f"ip address add {address}/24 dev lan0")
            server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            server.bind((address, 53))
            threading.Thread(target=self._answer, args=(server, address, addresses), daemon=True).start()

    def _answer(self, server, own_address, addresses):
        while True:
            query, client = server.recvfrom(512)
            end = query.index(0, 12) + 5
            address = addresses.get(query[13 : end - 5])
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + address if address and query[end - 3] == 1 else b""
            header = query[:2] + bytes([0x85, 0x80 if address else 0x83, 0, 1, 0, bool(answer), 0, 0, 0, 0])
            if own_address not in self.dead_name_servers:
                server.sendto(header + query[12:end] + answer, client)

    def _start_file_server(self, lab):
        (ROOT / "project").mkdir()
        (ROOT / "project/mesh").write_bytes(bytes(range(256)) * 256)
        os.chown(ROOT / "project", lab.uid, lab.uid)
        options = "hard_remove" + CACHES * self.plan["caching"]
        for name in lab.hosts:
            mount = ROOT / "clients" / name
            mount.mkdir(parents=True)
            self.project_clients[name] = subprocess.Popen(
                ["bindfs", "-f", "--multithreaded", "-o", options, ROOT / "project", mount],
                start_new_session=True,
                stdout=subprocess.DEVNULL,
            ).pid
            while not os.path.ismount(mount):
                time.sleep(0.01)

    @staticmethod
    def prove_caches(writer, reader):
        written, read = (host.path(ROOT / "project/probe") for host in (writer, reader))
        written.write_text("old")
        read.stat()
        written.write_text("newer")
        time.sleep(1.5)  # longer than FUSE's default
        if read.stat().st_size != 3:
            raise RuntimeError("the file server's clients cache nothing")

    def limit_memory(self, name, pid):
        """As Slurm's --mem does, by a cgroup inside the caller's own."""
        if self.plan["memory_limit"]:
            own, limit = own_cgroup()
            cgroup = own / f"{self.cgroup_prefix}-{name}"
            cgroup.mkdir(exist_ok=True)
            (cgroup / limit).write_text(str(self.plan["memory_limit"] << 20))
            (cgroup / "cgroup.procs").write_text(str(pid))

    def out_of_memory_kills(self):
        return sum(
            int(count)
            for file in ("memory.oom_control", "memory.events")
            for path in own_cgroup()[0].glob(f"{self.cgroup_prefix}-*/{file}")
            for count in re.findall(r"^oom_kill (\d+)", path.read_text(), re.M)
        )
