"""Makes one chosen system call of an agent fail, or of a process that the agent starts.

The agent runs under a seccomp filter that hands each call to a thread of the test. Run as a
program, this file installs the filter and executes its arguments.
"""

import collections
import ctypes
import errno
import fcntl
import os
import re
import select
import socket
import struct
import sys
import threading
from pathlib import Path

NUMBERS = {name: int(number) for name, number in re.findall(
    r"__NR_(\w+) (\d+)", Path("/usr/include/x86_64-linux-gnu/asm/unistd_64.h").read_text())}
NAMES = {number: name for name, number in NUMBERS.items()}

# With valid arguments the kernel has no way to fail these, or as close does, has done the work anyway.
INFALLIBLE = """alarm clock_gettime clock_nanosleep close close_range epoll_wait exit exit_group
    futex getegid geteuid getgid getpid getppid getrandom gettid getuid pause restart_syscall rseq
    rt_sigaction rt_sigprocmask rt_sigreturn sched_yield set_robust_list set_tid_address
    timerfd_settime tkill umask uname wait4""".split()

# Nor these, with that value for the argument of that index. The ptrace requests fail only if the
# process has been killed. F_SETFL can fail for O_DIRECT and O_NOATIME, which the comparison of
# descriptors would show. munmap fails only if it would cut one mapping in two, and a thread's stack
# with its guard page is two. The C library aborts if that call fails.
STACK_AND_GUARD_BYTES = 8 * 2**20 + 4096
PTRACE_DETACH, PTRACE_INTERRUPT = 17, 0x4207
INFALLIBLE_WITH_ARGUMENT = [
    ("ptrace", 0, PTRACE_DETACH), ("ptrace", 0, PTRACE_INTERRUPT), ("prlimit64", 0, 0),
    ("munmap", 1, STACK_AND_GUARD_BYTES),
    ("fcntl", 1, fcntl.F_GETFL), ("fcntl", 1, fcntl.F_SETFL), ("fcntl", 1, fcntl.F_SETFD)]

STUB = range(0x2000_0000_0000, 0x2000_0000_1000)  # src/image/trace/stub.h
HANDOVER_DESCRIPTOR = 99
RECEIVE, SEND, CONTINUE = 0xC0502100, 0xC0182101, 1

Call = collections.namedtuple("Call", "caller name occurrence")


def _filter():
    load, jump_if_equal, answer, allow, notify = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FC00000
    program = [(load, 0, 0, 0)]
    for name in INFALLIBLE:
        program += [(jump_if_equal, 0, 1, NUMBERS[name]), (answer, 0, 0, allow)]
    for name, index, value in [*INFALLIBLE_WITH_ARGUMENT, ("sendmsg", 0, HANDOVER_DESCRIPTOR)]:
        program += [(load, 0, 0, 0), (jump_if_equal, 0, 3, NUMBERS[name]),
                    (load, 0, 0, 16 + 8 * index), (jump_if_equal, 0, 1, value),
                    (answer, 0, 0, allow)]
    program += [(answer, 0, 0, notify)]
    return b"".join(struct.pack("HBBI", *instruction) for instruction in program)


def _failure(thread, name):
    """The result and the error. brk has no error: it returns the old end of the heap, and the C library would take -ENOMEM for the new one."""
    if name != "brk":
        return 0, -errno.ENOMEM
    ends = re.findall(r"-(\w+) .*\[heap]", Path(f"/proc/{thread}/maps").read_text())
    start_brk = Path(f"/proc/{thread}/stat").read_text().rpartition(")")[2].split()[44]
    return int(ends[-1], 16) if ends else int(start_brk), 0


def _execute_filtered(path, *command):
    with socket.socket(socket.AF_UNIX) as first:
        first.connect(path)
        handover = socket.socket(fileno=os.dup2(first.fileno(), HANDOVER_DESCRIPTOR, False))
    code = ctypes.create_string_buffer(_filter())
    header = struct.pack("HP", len(code) // 8, ctypes.addressof(code))
    set_filter, with_listener = 1, 8
    listener = ctypes.CDLL(None).syscall(NUMBERS["seccomp"], set_filter, with_listener, header)
    socket.send_fds(handover, [str(os.getpid()).encode()], [listener])
    os.execvp(command[0], command)


class FailingCalls:
    """Start the agent under `wrapper`, as root."""

    def __init__(self, directory):
        self._server = socket.socket(socket.AF_UNIX)
        self._server.bind(str(directory / "calls"))
        self._server.listen()
        self.wrapper = [sys.executable, __file__, str(directory / "calls")]
        self._agents = {}  # pids, by the filter's descriptor
        self._closing = False
        self.begin()
        self.end()
        self._thread = threading.Thread(target=self._serve)
        self._thread.start()

    def begin(self, doomed=None):
        """Counts calls from here on, and fails the `doomed` one."""
        self._doomed, self.counts, self.has_failed = doomed, collections.Counter(), False
        self._counting = True

    def end(self):
        self._counting = False

    def _serve(self):
        waiting = select.poll()
        waiting.register(self._server, select.POLLIN)
        while not self._closing:
            for descriptor, events in waiting.poll(100):
                if descriptor == self._server.fileno():
                    with self._server.accept()[0] as connection:
                        pid, (listener,), *_ = socket.recv_fds(connection, 16, 1)
                    self._agents[listener] = int(pid)
                    waiting.register(listener, select.POLLIN)
                elif events & select.POLLIN:
                    self._answer(descriptor)
                else:
                    waiting.unregister(descriptor)

    def _answer(self, listener):
        try:
            notice = fcntl.ioctl(listener, RECEIVE, bytes(80))
            ticket, thread, _, number, _, address = struct.unpack_from("QIIiIQ", notice)
            caller = self._counting and self._name_caller(self._agents[listener], thread, address)
            fails = caller and self._count(caller, NAMES[number])
            reply = (*_failure(thread, NAMES[number]), 0) if fails else (0, 0, CONTINUE)
            fcntl.ioctl(listener, SEND, struct.pack("QqiI", ticket, *reply))
            self.has_failed |= bool(fails)
        except (FileNotFoundError, ProcessLookupError, InterruptedError):
            pass  # a signal has interrupted the call, or its process has ended

    @staticmethod
    def _name_caller(agent, thread, address):
        """None for the calls that the rank's own code makes."""
        if address in STUB:
            return "stub"
        if thread == agent:
            return "loop"
        if os.path.exists(f"/proc/{agent}/task/{thread}"):
            return "worker"
        return "keeper" if Path(f"/proc/{thread}/comm").read_text().startswith("ferry-k") else None

    def _count(self, caller, name):
        self.counts[caller, name] += 1
        return Call(caller, name, self.counts[caller, name]) == self._doomed

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._closing = True
        self._thread.join()
        self._server.close()
        for listener in self._agents:
            os.close(listener)


if __name__ == "__main__":
    _execute_filtered(*sys.argv[1:])
