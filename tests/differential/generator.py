"""Makes a program from a seed. interpreter/ says what each operation does.

Each program uses only some groups of operations and some directories (swarm testing), so that those
meet each other often, and so that what ferry refuses does not keep most programs from moving.
"""

import os.path
import random

SLOTS = 8
PAGE = 4096
ROOTS = ["$WORK", "$LOCAL", "$SHARED", "$FERRY_SCRATCH"]
STAGED_INPUT = "input"
PROCESS_SIGNALS = ["SIGUSR1", "SIGHUP", "SIGCONT", "SIGWINCH", 40]
THREAD_SIGNALS = ["SIGUSR2", "SIGPIPE", "SIGXFSZ", 41]
READ_WRITE = "PROT_READ|PROT_WRITE"
WAITS = ["read", "read", "poll", "select", "sleep", "wait"]
BUSY = ["allocate", "compute", "signals", "threads", "commands", "stream", "pipeline"]
BUSY_WITH_FILES = ["replace", "append", "directories", "identity", "workers"]
# Run.carry_out says what these mean.
MOVES = ["move"] * 5 + ["drain", "split", "split", "race", "race", "abort"]
ABORT_POINTS = ["source.freeze", "source.copy", "source.commit"]
CHILDREN = 1, 2, 3
IN_FIRST_PROCESS = """start_child end_child wait_child signal_process setsid setpgid stop_child continue_child
                      feed_filter end_filter""".split()
WRAPPERS = {"shell": ["sh", "-c", '"$@"; exit', "sh"],
            "pipeline": ["bash", "-c", 'set -o pipefail; "$@" | cat', "bash"],
            "timeout": ["timeout", "1h"]}
ENDING = ["0.0 pause read - none 0 0", *[f"0.0 continue_child {child}" for child in CHILDREN],
          *[f"{process}.0 await_timer" for process in (0, *CHILDREN)], "0.0 end_filter", "0.0 observe_all",
          *[f"0.0 {step}" for child in CHILDREN for step in (f"end_child {child} 0 9", f"wait_child {child}")]]


class Generator:
    """A method for each group gives its choices of lines. It tracks roughly what exists."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.roots = self.random.sample(ROOTS, self.pick(1, 1, 2, 3))
        self.slot_count = self.pick(2, 3, 4, SLOTS)
        self.files = []
        self.directories = list(self.roots) + ["."] * ("$WORK" in self.roots)
        self.groups = [group for group, share in GROUPS.items() if self.chance(share)]
        if Generator.family not in self.groups:
            self.groups = [group for group in self.groups if group != Generator.job_control]
        self.groups = self.groups or [Generator.descriptors]
        self.thread_count = 4 if Generator.threads in self.groups else 1
        self.process_count = self.pick(2, 3, 4) if Generator.family in self.groups else 1

    def pick(self, *choices):
        return self.random.choice(choices)

    def chance(self, share):
        return self.random.random() < share

    def below(self, limit):
        return self.random.randrange(limit)

    def slot(self):
        return self.below(self.slot_count)

    def seed(self):
        return 1 + self.below(999)

    def size(self):
        if self.chance(0.03):
            return 1 + self.below(3 << 20)
        return self.pick(1 + self.below(100), 1 + self.below(10_000), PAGE, 1 + self.below(200_000))

    def flags(self, *names, share=0.25):
        return "|".join(name for name in names if self.chance(share)) or "0"

    def directory(self):
        return self.pick(*self.directories)

    def own_directory(self):
        return self.pick(*[path for path in self.directories if "/" in path] or ["d"])

    def new_directory(self):
        return f"{self.directory()}/{self.pick('d', 'e')}"

    def new_file(self):
        return f"{self.directory()}/{self.pick('a', 'b', 'c')}"

    def file(self):
        return self.pick(*self.files) if self.files and self.chance(0.85) else self.new_file()

    def any_path(self):
        return self.file() if self.chance(0.75) else self.own_directory()

    def sibling(self, path):
        names = "de" if path[-1] in "de" else "abc"
        return os.path.join(os.path.dirname(path), self.pick(*names))

    def mode(self):
        return "0444" if self.chance(0.03) else self.pick("0644", "0666", "0600", "0755", "0640")

    def open_line(self):
        if self.chance(0.6):
            flags = self.flags("O_TRUNC", "O_APPEND", "O_CLOEXEC", "O_EXCL", share=0.2)
            access = self.pick("O_RDWR", "O_RDWR", "O_RDWR", "O_WRONLY")
            return "open", self.slot(), self.new_file(), f"{access}|O_CREAT|{flags}", self.mode()
        return "open", self.slot(), self.file(), self.pick("O_RDONLY", "O_RDWR"), 0

    def descriptors(self):
        slot, whence = self.slot(), self.pick("SEEK_SET", "SEEK_SET", "SEEK_CUR", "SEEK_END")
        return [self.open_line(), self.open_line(), self.open_line(),
                *[("write", slot, self.size(), self.seed())] * 3,
                ("read", slot, self.size()), ("close", slot), ("fstat", slot),
                ("pread", slot, self.size(), self.pick(0, self.size())),
                ("pwrite", slot, self.size(), self.size(), self.seed()),
                ("lseek", slot, self.pick(0, 0, -10, self.size()), whence),
                self.pick(("ftruncate", slot, self.pick(0, self.size())),
                          ("fallocate", slot, 0, self.size()), ("fdatasync", slot)),
                self.pick(("dup", slot, self.slot(), self.pick(0, 0, 100)),
                          ("dup2", slot, self.slot()), ("sendfile", slot, self.slot(), self.size()),
                          ("fcntl", slot, "F_SETFL", self.flags("O_APPEND", "O_NONBLOCK")),
                          ("fcntl", slot, "F_SETFD", self.flags("FD_CLOEXEC", share=0.5)))]

    def streams(self):
        slot, mode = self.slot(), self.pick("w", "w+", "a", "a+", "r", "r+", "wx", "we")
        return [*[("fopen", slot, self.file(), mode)] * 2,
                *[("fwrite", slot, self.size(), self.seed())] * 2, ("fread", slot, self.size()),
                ("fseek", slot, self.pick(0, self.size()), "SEEK_SET"),
                ("fflush", slot), ("fclose", slot)]

    def names(self):
        file = self.file()
        return [self.open_line(), ("unlink", file), ("remove", self.any_path()),
                ("rename", file, self.sibling(file)), ("rename", file, self.new_file()),
                ("truncate", file, self.pick(0, self.size())), ("stat", self.any_path()),
                ("samefile", self.any_path(), self.pick(self.any_path(), self.directory())),
                self.pick(("realpath", file), ("access", file), ("walk", self.directory()),
                          ("renameat2", file, self.file(),
                           self.pick("RENAME_NOREPLACE", "RENAME_EXCHANGE")))]

    def directory_calls(self):
        slot, own = self.slot(), self.own_directory()
        return [*[("mkdir", self.new_directory(), self.pick("0777", "0755", "0700"))] * 3,
                ("rmdir", own), ("rename", own, self.pick(self.sibling(own), self.new_directory())),
                ("chdir", self.directory()), ("walk", self.directory()), self.open_line(),
                ("open", slot, self.directory(), self.pick("O_DIRECTORY", "O_PATH"), 0),
                self.pick(("openat", self.slot(), "a", "O_RDWR|O_CREAT", "0644", slot),
                          ("fchdir", slot))]

    def attributes(self):
        time = 1_000_000 + self.seed(), self.below(10**9)
        return [("chmod", self.file(), self.pick(self.mode(), self.mode(), "0400", "0711")),
                ("chmod", self.own_directory(), self.pick("0755", "0700", "0750", "02775", "0555")),
                ("fchmod", self.slot(), self.mode()), ("chown", self.file()),
                ("utimensat", self.any_path(), *time), ("futimens", self.slot(), *time),
                ("umask", self.pick("022", "077", "002", "027")), ("stat", self.any_path())]

    def extended_attributes(self):
        return [("setxattr", self.any_path(), self.seed()), self.open_line()]

    def links(self):
        file = self.file()
        return [("link", file, self.sibling(file)), ("unlink", file), self.open_line(),
                ("symlink", self.pick("a", "b", "d", file), self.new_file()),
                self.pick(("mkfifo", self.new_file()), ("link_descriptor", self.slot(), file))]

    def temporary_files(self):
        slot, directory = self.slot(), self.directory()
        return [("mkstemp", slot, directory, "-"), ("mkstemp", slot, directory, f"{directory}/a"),
                ("open", slot, directory, "O_TMPFILE|O_RDWR", "0600"),
                ("tmpfile", slot), ("memfd_create", slot), ("write", slot, self.size(), self.seed()),
                ("pread", slot, self.size(), 0), ("link_descriptor", slot, self.new_file())]

    def staged_input(self):
        name = f"{self.pick('$WORK', '$LOCAL')}/{STAGED_INPUT}"
        return [("open", self.slot(), name, self.pick("O_RDONLY", "O_RDWR", "O_RDWR|O_CREAT"), "0644"),
                ("fopen", self.slot(), name, "r"), ("stat", name), ("read", self.slot(), 100),
                self.pick(*[("stat", name)] * 5, ("truncate", name, self.size()), ("chmod", name, self.mode()))]

    def listings(self):
        return [("opendir", f"{self.pick(*self.roots)}/many", self.pick(3, 20, 150)),
                *[("readdir", self.pick(1, 10, 100, 200))] * 4, ("closedir",)]

    def locks(self):
        slot, kind = self.slot(), self.pick("F_RDLCK", "F_WRLCK", "F_UNLCK", "F_UNLCK")
        extent = self.pick((0, 0), (0, 0), (0, 0), (10 * self.below(4), 10))
        return [("flock", slot, self.pick("LOCK_SH", "LOCK_EX", "LOCK_UN")), self.open_line(),
                ("lock", slot, self.pick("F_SETLK", "F_SETLK", "F_OFD_SETLK"), kind, *extent),
                ("probe_locks", slot)]

    def channels(self):
        slot = self.slot()
        ends = slot, (slot + 1) % self.slot_count
        return [("pipe", *ends, self.flags("O_CLOEXEC", "O_NONBLOCK")),
                self.pick(("socketpair", *ends, self.pick("SOCK_STREAM", "SOCK_DGRAM")),
                          ("eventfd", slot, self.flags("EFD_SEMAPHORE"))),
                *[("write", slot, self.size(), self.seed())] * 3, ("read", slot, self.size()),
                ("read", slot, 8), ("fstat", slot), self.pick(("close", slot), ("shutdown", slot))]

    def epoll(self):
        events = self.pick("EPOLLIN", "EPOLLIN", "EPOLLIN|EPOLLOUT", "EPOLLIN|EPOLLONESHOT")
        return [*self.channels(), *[("epoll_ctl", self.slot(), events), ("epoll_wait",)] * 3]

    def pages(self):
        return self.pick(1, 2, 3, 8, 33, 100, self.pick(100, 600, 1500))

    def part(self):
        return self.slot(), *self.pick((0, 9999), (self.below(40), self.pages()))

    def protection(self):
        return self.pick(READ_WRITE, READ_WRITE, READ_WRITE, "PROT_READ", "PROT_NONE",
                         self.pick("PROT_READ|PROT_EXEC", f"{READ_WRITE}|PROT_EXEC"))

    def accesses(self):
        store = *self.part(), self.pick(1, 1, 2, 17), self.pick(8, 100, PAGE), self.seed()
        return [("store", *store), ("store", *store), ("load", *self.part()),
                self.pick(("store_in_child", *store), ("load_in_child",),
                          ("munmap", self.slot(), self.pick(0, self.pages())),
                          ("mremap", self.slot(), self.pages()))]

    def mappings(self):
        sharing = self.pick("MAP_PRIVATE", "MAP_PRIVATE", "MAP_PRIVATE", "MAP_SHARED")
        flags = self.flags("MAP_NORESERVE", "MAP_POPULATE", "MAP_STACK", share=0.1)
        return [*[("mmap", self.slot(), self.pages(), self.protection(), f"{sharing}|{flags}")] * 2,
                *self.accesses(), ("mremap", self.slot(), self.pages())]

    def mapping_changes(self):
        advice = self.pick("DONTNEED", "DONTNEED", "FREE", "HUGEPAGE", "NOHUGEPAGE", "WILLNEED",
                           "SEQUENTIAL", "DONTFORK", "DOFORK", "WIPEONFORK", "DONTDUMP")
        return [*self.mappings(), *[("mprotect", *self.part(), self.protection()),
                                    ("madvise", *self.part(), f"MADV_{advice}")] * 2,
                ("mmap_fixed", *self.part(), self.protection()),
                (self.pick("mlock", "munlock"), self.slot(), self.below(8), 4)]

    def file_mappings(self):
        sharing = self.pick("MAP_SHARED", "MAP_SHARED", "MAP_PRIVATE")
        protection = self.pick(READ_WRITE, READ_WRITE, READ_WRITE, "PROT_READ", "PROT_NONE")
        mapping = self.slot(), self.pick(1, 3, 20), protection, sharing, self.slot()
        return [self.open_line(), ("write", self.slot(), self.size(), self.seed()),
                *[("mmap_file", *mapping, self.pick(0, 0, 1))] * 2, *self.accesses(),
                self.pick(("msync", *self.part()), ("close", self.slot()))]

    def heap(self):
        return [*[("realloc", self.slot(), self.size(), self.seed())] * 3, ("free", self.slot()),
                ("calloc", self.slot(), self.size(), self.seed()),
                ("grow_stack", self.size(), self.seed()), ("change_ballast", self.size(), self.seed()),
                self.pick(("malloc_trim",), ("sbrk", self.size(), self.seed()), ("stack_bounds",))]

    def signals(self):
        signal = self.pick(*PROCESS_SIGNALS, *THREAD_SIGNALS)
        flags = self.flags("SA_RESTART", "SA_ONSTACK", "SA_NODEFER",
                           *["SA_RESETHAND"] * (signal == "SIGWINCH"), share=0.4)
        return [("sigaction", signal, self.pick("handle", "handle", "ignore"), flags, "SIGUSR2"),
                *[("sigmask", self.pick("SIG_BLOCK", "SIG_UNBLOCK", "SIG_UNBLOCK"), signal)] * 2,
                ("kill", self.pick(*PROCESS_SIGNALS), self.pick(0, self.seed())),
                ("pthread_kill", self.below(self.thread_count), self.pick(*THREAD_SIGNALS), self.seed()),
                ("sigtimedwait", signal), ("sigpending",), ("sigaltstack", self.pick(0, 16, PAGE))]

    def timers(self):
        interval = self.pick(0, self.seed(), self.seed())
        return [("setitimer", f"ITIMER_{self.pick('REAL', 'VIRTUAL', 'PROF')}", interval),
                ("timer_settime", f"CLOCK_{self.pick('REALTIME', 'MONOTONIC', 'PROCESS_CPUTIME_ID')}",
                 interval),
                ("start_timer", self.pick("signal", "timerfd"), self.pick(1, 5, 20, 60)), ("clocks",)]

    def threads(self):
        thread = 1 + self.below(3)
        waits_in = self.pick("condition", "timed-condition", "semaphore", "naps")
        rounding = self.pick("TONEAREST", "UPWARD", "DOWNWARD", "TOWARDZERO")
        return [*[("pthread_create", thread, waits_in, self.pick(1 << 19, 8 << 20))] * 3,
                ("pthread_join", thread), ("set_local", self.seed()), ("thread_state",),
                ("mutex_trylock", self.below(4)), ("mutex_unlock", self.below(4)),
                self.pick(("rwlock_toggle", self.pick("read", "write")), ("set_name", self.seed()),
                          ("fesetround", f"FE_{rounding}"),
                          ("named_semaphore", self.pick("post", "wait")))]

    def children(self):
        writer = self.pick("append", "append", "copy", "move", "remove", "edit", "compress", "touch")
        return [(self.pick("system", "posix_spawn"), writer, self.file()), ("fork",),
                self.pick(("system", "make-directories", self.new_directory()),
                          ("system", "remove", self.own_directory())),
                (self.pick("system", "popen"), self.pick("checksum", "inherited"), self.file())]

    def child(self):
        return 1 + self.below(self.process_count - 1)

    def any_process(self):
        return self.below(self.process_count)

    def family(self):
        waits_in = self.pick("semaphore", "timed-semaphore", "naps")
        signal = self.pick("SIGUSR1", "SIGHUP", "SIGWINCH", 40), self.pick(0, 0, -1, self.seed())
        return [*[("start_child", self.pick(0, self.any_process()), self.child(), waits_in)] * 4,
                ("end_child", self.child(), self.pick(0, 0, "SIGKILL", "SIGTERM"), self.below(100)),
                ("wait_child", self.child()), ("sigtimedwait", self.pick("SIGCHLD", signal[0])),
                ("signal_process", self.any_process(), self.any_process(), *signal),
                ("write", self.below(2), self.size(), self.seed()),
                self.pick(("lock", self.below(2), "F_SETLK", self.pick("F_RDLCK", "F_WRLCK"), 0, 0),
                          ("fstat", self.below(2)))]

    def job_control(self):
        child = self.child()
        return [("setsid", child), ("setpgid", child, child), ("setpgid", child, self.any_process()),
                self.pick(("stop_child", child), *[("continue_child", child)] * 3)]

    def filters(self):
        return [*[("feed_filter", self.size(), self.seed())] * 3, ("end_filter",)]

    def process(self):
        limit = self.pick(("NOFILE", self.pick(256, 1000)), ("STACK", self.pick(6 << 20, 64 << 20)),
                          ("CORE", 0), ("FSIZE", self.pick(1 << 20, 1 << 30)), ("CPU", 5000),
                          ("AS", 1 << 36), ("DATA", 1 << 35), ("MEMLOCK", 1 << 20))
        return [("setrlimit", f"RLIMIT_{limit[0]}", self.pick("soft", "soft", "hard"), limit[1]),
                ("setenv", self.seed()), ("process_state",), ("clocks",),
                self.pick(("nice",), ("thread_state",), ("umask", self.pick("022", "077")))]

    def libraries(self):
        copy = f"{self.pick(*self.roots)}/plugin.so"
        return [("dlopen", self.pick("$PLUGIN", "$PLUGIN", copy), self.pick("keep", "unlink")),
                *[("dlsym", self.seed())] * 3, ("dlclose",)]

    def note(self, name, *arguments):
        if name in ("open", "fopen") and arguments[1][-2:] in ("/a", "/b", "/c"):
            self.files.append(arguments[1])
        elif name == "mkdir":
            self.directories.append(arguments[0])
        elif name == "rename":
            (self.directories if arguments[0] in self.directories else self.files).append(arguments[1])

    def operation(self):
        words = self.pick(*self.pick(*self.groups)(self))
        self.note(*words)
        thread = f"{self.any_process()}.{self.pick(0, self.below(self.thread_count))}"
        return " ".join(map(str, ["0.0" if words[0] in IN_FIRST_PROCESS else thread, *words]))

    def pause(self):
        kind = self.pick(*MOVES)
        detail = {"abort": self.pick(*ABORT_POINTS), "race": self.below(6000)}.get(kind, 0)
        activity = self.pick(*self.pick(WAITS, WAITS, BUSY, BUSY_WITH_FILES))
        place = self.pick(*self.roots) if activity in BUSY_WITH_FILES else self.pick("-", "snapshot")
        thread = f"{self.any_process()}.{self.below(self.thread_count)}"
        return f"{thread} pause {activity} {place} {kind} {self.pick(1, 2)} {detail}"

    def program(self):
        lines = [f"0.0 ballast {self.seed()}"] * self.chance(0.1)
        lines += [f"0.0 wrapper {self.pick(*WRAPPERS)}"] * self.chance(0.15)
        if Generator.family in self.groups and self.chance(0.5):  # so that a child shares files
            lines += [f"0.0 open {slot} {self.new_file()} O_RDWR|O_CREAT 0644" for slot in (0, 1)]
            lines.append("0.0 start_child 0 1 semaphore")
        for _ in range(self.pick(2, 3, 4, 5, 6)):
            lines += [self.operation() for _ in range(self.pick(3, 15, 30, 60))]
            lines.append(self.pause())
            lines += ["0.0 observe_all"] * self.chance(0.3)
        return lines + [self.operation() for _ in range(30)]


# The share of programs that use each group.
GROUPS = {
    Generator.descriptors: 0.6, Generator.streams: 0.3, Generator.names: 0.5, Generator.directory_calls: 0.35,
    Generator.attributes: 0.25, Generator.extended_attributes: 0.03, Generator.links: 0.1,
    Generator.temporary_files: 0.2, Generator.staged_input: 0.1, Generator.listings: 0.06,
    Generator.locks: 0.1, Generator.channels: 0.15, Generator.epoll: 0.06, Generator.mappings: 0.2,
    Generator.mapping_changes: 0.2, Generator.file_mappings: 0.25, Generator.heap: 0.3,
    Generator.signals: 0.3, Generator.timers: 0.15, Generator.threads: 0.35, Generator.children: 0.15,
    Generator.family: 0.35, Generator.job_control: 0.25, Generator.filters: 0.08,
    Generator.process: 0.2, Generator.libraries: 0.12}


def generate(seed):
    """The lines of a program. ENDING follows them when it runs, and so is safe from shrinking."""
    return Generator(seed).program()
