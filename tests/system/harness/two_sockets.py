"""Makes CPUs 0 to 15 look like a node with two sockets, to ferry and to the real launchers.

A socket has two NUMA nodes, each with an L3 cache and two cores. CPUs N and N + 8 share a core.
"""

import os

import pytest

CPUS = range(16)
INDEXES = ",".join(f"{core},{core + 8}" for core in range(8))
# The launchers ask hwloc, and ferry reads sysfs.
ENVIRONMENT = {"HWLOC_SYNTHETIC": f"pack:2 l3:2 [numa] core:2 pu:2(indexes={INDEXES})",
               "HWLOC_THISSYSTEM": "1"}
needs_16_cpus = pytest.mark.skipif(not set(CPUS) <= os.sched_getaffinity(0) or os.geteuid() != 0,
                                   reason="needs root, and CPUs 0 to 15")


def _neighbours(cpu, cores):
    first = cpu % 8 // cores * cores
    return f"{first}-{first + cores - 1},{first + 8}-{first + cores + 7}\n"


def _files():
    yield from {"cpu/online": "0-15\n", "cpu/possible": "0-15\n", "node/online": "0-3\n"}.items()
    for node in range(4):
        yield f"node/node{node}/cpulist", _neighbours(2 * node, 2)
    for cpu in CPUS:
        for name, cores in [("topology/thread_siblings_list", 1), ("topology/core_siblings_list", 4),
                            ("cache/index3/shared_cpu_list", 2)]:
            yield f"cpu/cpu{cpu}/{name}", _neighbours(cpu, cores)


def mount_script(ferry):
    """For a new mount namespace. It also gets a /dev/full, and so claims on CPUs, of its own."""
    system, devices = ferry.root / "system", ferry.root / "devices"
    devices.mkdir(exist_ok=True)
    for name, text in _files():
        (system / name).parent.mkdir(parents=True, exist_ok=True)
        (system / name).write_text(text)
    return (f"mount --bind {system} /sys/devices/system; mount -t tmpfs none {devices}; "
            f"mknod -m 666 {devices}/full c 1 7; mount --bind {devices}/full /dev/full")


def inside(ferry):
    return ["taskset", "-c", "0-15", "unshare", "--mount", "sh", "-ec",
            f'{mount_script(ferry)}; exec "$@"', "sh"]
