"""A head and some nodes, which can be rebooted, switched off and upgraded one by one, and an ordinary user's jobs.

Each machine has its own system disk, /scratch disk, boot id, pids, network, home and installation in /opt/ferry.
They share /usr, /etc and /run/shared. The ranks run the shell commands that `Job.rank` gives them.
"""
import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
SCRATCH = Path(os.environ["SCRATCH"])
SHARED = SCRATCH / "shared"
CONTROL = os.environ.get("CONTROL", "0") != "0"
FERRY = "/opt/ferry/bin/ferry"
UID = 2001
WORK = "/scratch/alice/run"

BECOME = r"""
new=$SCRATCH/$NAME/root
for top in bin sbin lib lib64; do cp -PT /$top $new/$top; done
for top in dev sys usr etc; do mkdir -p $new/$top; mount --rbind /$top $new/$top; done
mkdir -p $new/proc $new/var/proc $new/var/local $new/var/tmp $new/tmp $new/run $new/root $new/old
chmod 1777 $new/tmp $new/var/tmp
mount -t tmpfs shm $new/dev/shm
mount -t tmpfs -o mode=755 run $new/run
mkdir -m 1777 $new/run/lock $new/run/shared
mount --bind $SCRATCH/shared $new/run/shared
mount --bind $SCRATCH/$NAME/scratch $new/scratch
mount -t proc proc $new/proc
if [ -z "$SAME_BOOT" ]; then
  mount -t proc proc $new/var/proc
  cat /proc/sys/kernel/random/uuid >$new/run/boot-id
  mount --bind $new/run/boot-id $new/proc/sys/kernel/random/boot_id
fi
mount --bind $SCRATCH/hosts $new/etc/hosts
mount --bind $SCRATCH/passwd $new/etc/passwd
hostname $NAME
ip link set lo up
cd $new; pivot_root . old; cd /; umount -l /old
echo
while :; do sleep 1000 & wait; done
"""

SSH = r"""#!/usr/bin/python3 -S
import os, socket, sys
words = sys.argv[1:]
while words and words[0] not in open("/etc/hosts").read().split():
    del words[0]
line = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
line.connect("/run/shared/ssh.socket")
socket.send_fds(line, [" ".join(words + [""]).encode()], [0, 1, 2])
sys.exit((line.recv(1) or b"\xff")[0])
"""


def sh(script):
    return subprocess.run(["bash", "-ec", script], check=True, text=True, stdout=subprocess.PIPE).stdout


def note(text):
    with open(SCRATCH / "commands.log", "a") as log:
        log.write(f"{time.strftime('%T')} {text.rstrip()}\n")


def verdict(word, text=""):
    (SCRATCH / "verdict").write_text(f"{word} {os.environ['NAME']}{': ' if text else ''}{' '.join(text.split())[:500]}")
    sys.stdout.flush()
    os._exit(0)


def ok():
    verdict("ok")


def fail(text):
    verdict("FAIL", text)


def until(condition, seconds):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(0.05)
    return value


def wait(process, seconds):
    """The status, or None if it still runs."""
    until(lambda: process.poll() is not None, seconds)
    return process.poll()


def package(program, name):
    """An installation without its debugging information."""
    to = SCRATCH / "packages" / name
    sh(f"mkdir -p {to}/bin {to}/lib; strip -g -o {to}/bin/ferry {program}\n"
       f"cp -R {Path(program).parent.parent}/lib/ferry {to}/lib\n"
       f"find {to}/lib -type f -size +200k -exec strip -g {{}} + || :; chmod -R a+rX {to}")
    return to


class Machine:
    def __init__(self, site, name, number):
        self.site, self.name, self.number, self.boots, self.is_on = site, name, number, 0, False
        self.disks = {"root": SCRATCH / name / "root", "scratch": SCRATCH / name / "scratch"}
        self.under = []  # a command under which the user's logins run
        for disk, point in self.disks.items():
            sh(f"mkdir -p {point}; mkfs.ext4 -q -m 0 -I 256 {point}.img {'400M' if disk == 'root' else '64M'}")
        self.mount()
        root, scratch = self.disks.values()
        sh(f"mkdir -p {root}/scratch {root}/opt {root}/home; rmdir {root}/lost+found {scratch}/lost+found\n"
           f"install -d -o {UID} -g {UID} {root}/home/alice {scratch}/alice {scratch}/alice/run\n"
           f"cp {SCRATCH}/program {root}/opt/model; sync -f {scratch}")
        self.install(site.first_release)
        self.boot()

    def mount(self):
        for point in self.disks.values():
            sh(f"mount -o loop {point}.img {point}")

    def install(self, release):
        """In place, as a package manager does."""
        sh(f"cp -RT --remove-destination {release} {self.disks['root']}/opt/ferry; sync -f {self.disks['root']}")

    def boot(self):
        self.holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "--ipc", "--pid", "--kill-child", "bash", "-ec", BECOME],
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=open(SCRATCH / "machines.log", "a"),
            env={**os.environ, "NAME": self.name, "SAME_BOOT": "1" * self.site.same_boot})
        self.holder.stdout.readline() or fail("set-up: no machine")
        self.pid = int(Path(f"/proc/{self.holder.pid}/task/{self.holder.pid}/children").read_text())
        self.boots += 1
        self.port, inside = f"{self.name}-{self.boots}", f"nsenter --target={self.pid} --net"
        sh(f"ip link add {self.port} master lan up type veth "
           f"peer name eth0 address 02:00:00:00:00:{self.number:02} netns {self.pid}\n"
           f"{inside} ip address add 10.77.0.{self.number}/24 dev eth0; {inside} ip link set eth0 up")
        self.is_on = True
        note(f"{self.name} has booted")

    def switch_off(self):
        """A loss of power: what is not on the disks is lost."""
        self.is_on = False
        sh(f"ip link delete {self.port}")
        for point in self.disks.values():
            disk = os.open(point, os.O_RDONLY)
            assert os.major(os.fstat(disk).st_dev) == 7 and os.path.ismount(point)
            fcntl.ioctl(disk, 0x8004587D, (2).to_bytes(4, sys.byteorder))
            os.close(disk)
        os.kill(self.pid, signal.SIGKILL)
        self.holder.wait()
        for point in self.disks.values():
            sh(f"umount -l {point}; cp --sparse=always {point}.img {point}.new; mv {point}.new {point}.img")
        self.mount()
        note(f"{self.name} is off")

    def shut_down(self):
        self.spawn("sh", "-c", "kill -TERM -1; sleep 1", root=True).wait()
        sh("sync -f " + " ".join(map(str, self.disks.values())))
        self.switch_off()

    def reboot(self):
        self.shut_down()
        self.boot()

    def spawn(self, *command, log=None, root=False, **more):
        """`root` is within this machine's namespaces only."""
        file = open(SCRATCH / f"{log}.log", "a") if log else subprocess.PIPE
        user = [] if root else [*self.under, "setpriv", f"--reuid={UID}", f"--regid={UID}", "--groups=100"]
        variables = ["HOME=/root"] if root else ["HOME=/home/alice", "USER=alice", *self.site.variables]
        return subprocess.Popen(
            ["nsenter", f"--target={self.pid}", "--net", "--mount", "--uts", "--ipc", "--pid", *user,
             "env", "-i", "-C", "/", "PATH=/opt/ferry/bin:/usr/bin:/usr/sbin", *variables, *map(str, command)],
            **{"text": True, "stdin": subprocess.DEVNULL, "stdout": file, "stderr": subprocess.STDOUT,
               "start_new_session": True, **more})

    def run(self, *command, root=False):
        process = self.spawn(*command, root=root)
        output = process.communicate()[0]
        if "--json" not in command:
            note(f"{self.name}{'#' if root else '$'} {' '.join(map(str, command))}: {process.returncode}\n{output}")
        return process.returncode, output

    def ferry(self, *arguments, root=False):
        return self.run(FERRY, *arguments, root=root)

    def must(self, *command, root=False):
        status, output = self.run(*command, root=root)
        status == 0 or fail(f"set-up: {' '.join(map(str, command))} gave {status}: {output}")
        return output

    def files(self):
        work = self.disks["scratch"] / "alice/run"
        paths = filter(Path.is_file, work.rglob("*"))
        return {str(path.relative_to(work)): path.read_text(errors="replace") for path in paths}

    def start_agent(self):
        self.agent = self.spawn(FERRY, "agent", log=f"agent-{self.name}")
        until(lambda: ":7600" in sh(f"nsenter --target={self.pid} --net ss -Hltn"), 20) or fail("set-up: no agent")


class Job:
    def __init__(self, site, hosts, ranks, *options, name="ocean", work=WORK):
        self.site, self.name, self.orders = site, name, SHARED / f"orders-{len(site.jobs)}"
        site.jobs.append(self)
        sh(f"install -d -o {UID} {self.orders}")
        self.log = f"job-{len(site.jobs)}"
        self.launcher = site.head.spawn(
            FERRY, "run", "--job", name, "--bind-to", "none", *site.launch, "--host", hosts, "-n", ranks,
            "--wdir", work, *options, "/opt/model", f"/run/shared/{self.orders.name}",
            log=self.log, root=site.jobs_of_root)

    def try_rank(self, rank, commands, seconds=40):
        order = self.orders / f"order.{rank}"
        status = self.orders / f"order.{rank}.status"
        status.unlink(missing_ok=True)
        (self.orders / "draft").write_text(commands)
        (self.orders / "draft").rename(order)
        return until(lambda: not order.exists(), seconds) and status.read_text() == "0\n"

    def rank(self, rank, commands):
        self.try_rank(rank, commands) or fail(f"set-up: rank {rank} could not do {commands}: {self.output()[-300:]}")

    def status(self):
        with contextlib.suppress(ValueError):
            said = self.site.head.ferry("status", "--job", self.name, "--json")[1]
            return json.loads(said[said.index("{"):])

    def kill_launcher(self):
        pid = self.launcher.pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGKILL)
        self.launcher.wait()

    def end(self, seconds=60):
        (self.orders / "stop").touch()
        return wait(self.launcher, seconds)

    def output(self):
        return (SCRATCH / f"{self.log}.log").read_text(errors="replace")


class Site:
    """With `upgradable`, $OLD_FERRY is installed at first, and `new_release` is this build."""

    def __init__(self, nodes, upgradable=False, shared_home=False, standing=False, same_boot=False, jobs_of_root=False):
        os.path.exists("/dev/loop-control") or verdict("skip", "needs loop devices")
        self.first_release = self.new_release = package(os.environ["FERRY"], "new")
        if upgradable:
            if not os.access(os.environ.get("OLD_FERRY", ""), os.X_OK):
                verdict("skip", "needs OLD_FERRY, a build of another release")
            self.first_release = package(os.environ["OLD_FERRY"], "old")
        self.jobs, self.same_boot, self.variables = [], same_boot, ["FERRY_HOME=/run/shared/home"] * shared_home
        self.launch = ["--launcher", "none"] if standing else ["--launcher", "ssh", "--ssh", "/run/shared/ssh"]
        self.jobs_of_root = jobs_of_root
        self.launch += ["--same-everywhere", "/run/shared"] * jobs_of_root
        names = ["head"] + [f"n{number}" for number in range(1, nodes + 1)]
        hosts = "".join(f"10.77.0.{number} {name}\n" for number, name in enumerate(names, 1))
        (SCRATCH / "hosts").write_text(f"127.0.0.1 localhost\n{hosts}")
        (SCRATCH / "passwd").write_text(f"{Path('/etc/passwd').read_text()}alice:x:{UID}:{UID}::/home/alice:/bin/sh\n")
        sh(f"chmod 755 {SCRATCH}; ip link add lan up type bridge; mkdir {SHARED}\n"
           f"install -d -o {UID} -m 700 {SHARED}/home\n"
           f"mpicc.openmpi -O2 -w -D_GNU_SOURCE -o {SCRATCH}/program {HERE}/../returns/obey.c")
        (SHARED / "ssh").write_text(SSH)
        (SHARED / "ssh").chmod(0o755)
        self.machines = {name: Machine(self, name, number) for number, name in enumerate(names, 1)}
        self.__dict__.update(self.machines)
        self.nodes = [self.machines[name] for name in names[1:]]
        line = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        line.bind(str(SHARED / "ssh.socket"))
        sh(f"chown {UID} {SHARED}/ssh.socket; chmod 600 {SHARED}/ssh.socket")
        line.listen()
        threading.Thread(target=self.serve, args=[line], daemon=True).start()
        if standing:
            key = os.urandom(32).hex()
            for machine in self.machines.values():
                machine.must("sh", "-c", "umask 077; home=${FERRY_HOME:-~/.ferry}; mkdir -p $home; "
                                         f"printf {key} >$home/key; sync -f ~")
            for node in self.nodes:
                node.start_agent()

    def serve(self, line):
        while True:
            threading.Thread(target=self.log_in, args=line.accept()[:1], daemon=True).start()

    def log_in(self, client):
        text, streams, _, _ = socket.recv_fds(client, 1 << 17, 3)
        host, _, command = text.decode().partition(" ")
        running = (each for each in self.machines.values() if each.is_on)
        machine = next((each for each in running if host in (each.name, f"10.77.0.{each.number}")), None)
        login = machine and machine.spawn(
            "sh", "-c", command, root=self.jobs_of_root, stdin=streams[0], stdout=streams[1], stderr=streams[2])
        for stream in streams:
            os.close(stream)
        with client, contextlib.suppress(OSError):
            client.send(bytes([login.wait() if login and login.wait() >= 0 else 255]))
