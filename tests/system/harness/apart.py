"""Runs one test in a child process, and as root in pid, mount and IPC namespaces of its own.

The test then sees no other test's processes, mounts or semaphores, and leaves none behind. Its temporary
directory is a file system of its own, so that its drains wait for no other test's files.
"""

import ctypes
import os
import pickle
import signal
import tempfile
import traceback

import pytest
from _pytest.runner import runtestprotocol

from .own_file_system import mount_own_file_system

NEW_MOUNTS, NEW_IPC, NEW_PIDS = 0x20000, 0x8000000, 0x20000000
RECURSIVE, PRIVATE = 0x4000, 0x40000
SET_PARENT_DEATH_SIGNAL = 1
LIBC = ctypes.CDLL(None, use_errno=True)


def _check(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _fork(work):
    """The child does the work and ends, and does not outlive its parent."""
    if pid := os.fork():
        return pid
    try:
        _check(LIBC.prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL))
        work()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _in_own_namespaces(work):
    def as_init():
        _check(LIBC.mount(None, b"/", None, RECURSIVE | PRIVATE, None))
        _check(LIBC.mount(b"proc", b"/proc", b"proc", 0, None))
        # MPIs name their shared memory by pids, and all tests have the same pids.
        _check(LIBC.mount(b"shm", b"/dev/shm", b"tmpfs", 0, None))
        worker = _fork(work)
        while os.wait()[0] != worker:  # it reaps the orphans, and so counts their CPU time
            pass
    _check(LIBC.unshare(NEW_MOUNTS | NEW_IPC | NEW_PIDS))
    os.waitpid(_fork(as_init), 0)


class TestApart:
    """Wait for `pid`, and then call `publish`. `prepare` runs in the test's own process."""

    def __init__(self, item, prepare=lambda: None):
        self.item, self._prepare = item, prepare
        self._reports = tempfile.TemporaryFile()
        self.pid = _fork(lambda: _in_own_namespaces(self._run) if os.geteuid() == 0 else self._run())

    def _run(self):
        self._prepare()
        if os.geteuid() == 0:
            mount_own_file_system(keep=self.item.config._tmp_path_factory.getbasetemp())
        capture = self.item.config.pluginmanager.getplugin("capturemanager")
        capture._global_capturing = None  # its files are shared with the tests beside this one
        capture.start_global_capturing()
        reports = runtestprotocol(self.item, log=False)
        pickle.dump([report._to_json() for report in reports], self._reports)
        self._reports.flush()

    def _read_reports(self):
        with self._reports:
            self._reports.seek(0)
            if written := self._reports.read():
                return [pytest.TestReport._from_json(report) for report in pickle.loads(written)]
        return [pytest.TestReport(self.item.nodeid, self.item.location, {}, "failed",
                                  "the test's process ended without a report", "call")]

    def publish(self):
        hook, test = self.item.ihook, {"nodeid": self.item.nodeid, "location": self.item.location}
        hook.pytest_runtest_logstart(**test)
        for report in self._read_reports():
            hook.pytest_runtest_logreport(report=report)
        hook.pytest_runtest_logfinish(**test)
