"""Hosts in network namespaces, joined by a bridge that leads nowhere else. Needs root."""

import os
import subprocess

from .processes import Pid


def _network_of(pid):
    try:
        return os.readlink(f"/proc/{pid}/ns/net")
    except OSError:
        return None


class _Namespace:
    """Lives as long as its holder's standard input is open, so not even a crash leaves it behind."""

    def __init__(self, host_name):
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "--uts", "--ipc", "sh", "-c",
             f"hostname {host_name} && ip link set lo up && echo && exec cat"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            start_new_session=True)  # Ctrl-C must leave it for those who clear up
        assert self._holder.stdout.readline(), "cannot make a namespace"
        self.pid = self._holder.pid
        self.inside = ["nsenter", f"--target={self.pid}", "--net", "--mount", "--uts", "--ipc"]

    def shell(self, script):
        return subprocess.run([*self.inside, "sh", "-ec", script], check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def close(self):
        self._holder.kill()
        self._holder.communicate()


class Network:
    """`rate` caps each host's link in both directions, in tc's words: "10gbit".

    `wrappers` gives some hosts a command, such as taskset, that all their programs run under.
    """

    def __init__(self, names, rate=None, mtu=1500, wrappers=None):
        self._wrappers = wrappers or {}
        self._rules = []
        self._switch = _Namespace("switch")
        self._switch.shell("ip link add lan up type bridge; nft add table bridge faults\n"
                           "nft add chain bridge faults cuts "
                           "'{ type filter hook forward priority 0; }'")
        self.hosts = {name: _Namespace(name) for name in names}
        self.addresses = {name: f"10.200.{index // 250}.{index % 250 + 1}"
                          for index, name in enumerate(names)}
        for name in names:
            self._plug_in(name, rate, mtu)

    def _plug_in(self, name, rate, mtu):
        host = self.hosts[name]
        self._switch.shell(f"ip link add dev {name} mtu {mtu} master lan up type veth "
                           f"peer name eth0 mtu {mtu} netns {host.pid}")
        host.shell(f"ip address add {self.addresses[name]}/16 dev eth0; ip link set eth0 up")
        self._cap(name, name, "eth0", rate)

    def _cap(self, name, port, interface, rate, burst="1mb", latency="5ms"):
        if rate:
            cap = f"root tbf rate {rate} burst {burst} latency {latency}"
            self._switch.shell(f"tc qdisc replace dev {port} {cap}")
            self.hosts[name].shell(f"tc qdisc replace dev {interface} {cap}")

    def add_network(self, number, names=None, rate=None):
        """Joins those hosts, or all, by a switch of their own, on ethNUMBER in 10.20NUMBER.0.0/16.

        No name leads there. A second call with the same number makes a separate switch.
        """
        names = list(names or self.hosts)
        bridge, interface = f"{names[0]}.lan{number}", f"eth{number}"
        self._switch.shell(f"ip link add {bridge} up type bridge")
        for name in names:
            host, port = self.hosts[name], f"{name}.{number}"
            address = self.addresses[name].replace("10.200.", f"10.20{number}.")
            self._switch.shell(f"ip link add dev {port} master {bridge} up type veth "
                               f"peer name {interface} netns {host.pid}")
            host.shell(f"ip address add {address}/16 dev {interface}; ip link set {interface} up")
            self._cap(name, port, interface, rate)

    def cut_network(self, number):
        """Drops, silently, all that add_network()'s switches would carry."""
        self._drop(f"ip saddr 10.20{number}.0.0/16")

    def publish_names(self, file):
        """Writes the hosts' names to that file, and makes it their /etc/hosts."""
        file.write_text("127.0.0.1 localhost\n" + "".join(
            f"{address} {name}\n" for name, address in self.addresses.items()))
        for host in self.hosts.values():
            host.shell(f"mount --bind {file} /etc/hosts")

    def inside(self, name):
        """The prefix that runs a command on that host."""
        return self.hosts[name].inside + self._wrappers.get(name, [])

    def processes(self, *names):
        """All that run on those hosts, whoever their parents are."""
        holders = {self.hosts[name].pid for name in names}
        networks = set(map(_network_of, holders)) - {None}
        pids = (int(entry) for entry in os.listdir("/proc") if entry.isdigit())
        return [Pid(pid) for pid in pids if _network_of(pid) in networks and pid not in holders]

    def bytes_received(self, name, interface="eth0"):
        return int(self.hosts[name].shell(f"awk '/{interface}/ {{print $2}}' /proc/net/dev"))

    def make_private(self, name, directory):
        """From now on that host sees an empty directory of its own there."""
        self.hosts[name].shell(f"mount -t tmpfs -o mode=777 private {directory}")

    def renew_boot_id(self, name):
        """From now on that host's kernel seems to have rebooted. Its /run must be private."""
        # A new /proc can be mounted only while some other one is wholly visible.
        self.hosts[name].shell("mkdir -p /run/proc; mount -t proc proc /run/proc\n"
                               "cat /proc/sys/kernel/random/uuid >/run/boot_id\n"
                               "mount --bind /run/boot_id /proc/sys/kernel/random/boot_id")

    def give_address(self, name, address):
        """That host has this address in place of its own, and all hosts learn that at once."""
        self.addresses[name] = address
        self.hosts[name].shell(f"ip address flush dev eth0; ip address add {address}/16 dev eth0")
        for host in self.hosts.values():
            host.shell("ip neighbour flush dev eth0")

    def cut(self, senders, receivers):
        """Drops, silently and in this one direction, all that these send to those."""
        self._drop(f"ip saddr {self._set(senders)} ip daddr {self._set(receivers)}")

    def isolate(self, name, hearing=False, heard=False):
        mute, deaf = self._isolation(name)
        self._install(self._rules + [mute] * (not heard) + [deaf] * (not hearing))

    def isolate_all(self, names):
        """In one step, and also from each other."""
        self._install([*self._rules, *(rule for name in names for rule in self._isolation(name))])

    def _isolation(self, name):
        return [f"ip {end} {self.addresses[name]} drop" for end in ("saddr", "daddr")]

    def lose_switch(self):
        self._drop("ether type ip")

    def lose_packets(self, percent):
        self._drop(f"ether type ip numgen random mod 100 < {percent}")

    def make_port_lossy(self, name, percent):
        """Drops that share of the packets to and from that host."""
        self._install([*self._rules, *(
            f"ip {end} {self.addresses[name]} numgen random mod 1000 < {round(10 * percent)} drop"
            for end in ("saddr", "daddr"))])

    def slow_port(self, name, rate):
        """Caps the link of a host that had no cap."""
        self._cap(name, name, "eth0", rate, burst="64kb")

    def cap_links(self, names, rate):
        """As slow_port(), with a queue in which a full link loses little."""
        for name in names:
            self._cap(name, name, "eth0", rate, burst="256k", latency="20ms")

    def shrink_port(self, name, mtu):
        """The switch drops larger packets to and from that host, and tells nobody."""
        for host in self.hosts.values():
            host.shell("ip link set eth0 gso_max_segs 1")  # a bundle of packets would pass
        self._switch.shell(f"ip link set {name} mtu {mtu}")

    def drop_packets_over(self, size, senders, receivers):
        """Like cut(), but smaller packets pass, and with them every TCP handshake."""
        self._drop(f"ip saddr {self._set(senders)} ip daddr {self._set(receivers)} ip length > {size}")

    def flip_bits(self, sender, receiver):
        """Sets one bit in each full packet. A veth checks no sums, so TCP does not notice."""
        self._install([*self._rules, f"ip saddr {self.addresses[sender]} ip daddr "
                       f"{self.addresses[receiver]} ip length > 1400 @th,8000,8 set @th,8000,8 | 1"])

    def reset_connections(self, name):
        self.hosts[name].shell("ss --kill --tcp --numeric state established")

    def reconnect(self, name):
        """Undoes isolate() for this host alone."""
        self._install([rule for rule in self._rules if rule not in self._isolation(name)])

    def heal(self, but=()):
        """Ends every fault, except the isolation of those hosts."""
        self._install([rule for name in but for rule in self._isolation(name) if rule in self._rules])

    def _drop(self, packets):
        self._install([*self._rules, f"{packets} drop"])

    def _install(self, rules):
        self._rules = rules
        commands = "".join(f"; add rule bridge faults cuts {rule}" for rule in rules)
        self._switch.shell(f"nft 'flush chain bridge faults cuts{commands}'")

    def _set(self, names):
        return "{" + ",".join(self.addresses[name] for name in names) + "}"

    def close(self):
        for namespace in (*self.hosts.values(), self._switch):
            namespace.close()
