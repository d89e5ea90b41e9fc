// What a closed gate lets pass, what it holds, and that a program sees nothing else of it.
#include <seccomp.h>
#include <sys/file.h>

#include <thread>

#include "base/own_call.h"
#include "base/own_locks.h"
#include "image/file_ids/guest_state.h"
#include "image/gate/sharing.h"
#include "image/rank_gate.h"
#include "image/trace/remote_memory.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

// Its scripts know the directories `local` and `shared`. next() waits for the test.
class ClosedGate : public testing::Test {
 protected:
  Hosted start(const std::string& script) const {
    return python(
        fmt::format("local, shared = '{}', '{}'\nlibc = ctypes.CDLL(None, use_errno=True)\n"
                    "def next(): os.read(0, 1)\n{}",
                    local.path, shared.path, script));
  }

  GatePlaces places() const { return must(find_gate_places({}, {.local = {local.path}}, nullptr)); }

  Hosted start_gated(const std::string& script) const {
    Hosted hosted = start(script);
    must(close_gate(*hosted.process, places()));
    return hosted;
  }

  static void step(const Hosted& hosted) { must(write_all(hosted.input.get(), as_bytes("\n"))); }
  static bool is_holding(const Hosted& hosted) { return gate_of(*hosted.process).is_holding(); }

  static void await_hold(const Hosted& hosted) {
    const auto held = std::make_shared<std::promise<void>>();
    gate_of(*hosted.process).await_hold([held] { held->set_value(); });
    if (held->get_future().wait_for(timeout_milliseconds * 1ms) != std::future_status::ready)
      throw std::runtime_error("nothing was held");
  }

  std::string parting_of(const std::string& first, const std::string& second) const {
    const Hosted one = start_gated(first + "\nready(); next()");
    const Hosted other = start_gated(second + "\nready(); next()");
    const std::array<GatedRank, 2> group{
        {{0, one.process->keeper_pid()}, {1, other.process->keeper_pid()}}};
    return error_of(check_partable(group, places()));
  }

  TemporaryDirectory local;
  TemporaryDirectory shared;
};

TEST_F(ClosedGate, HoldsEachUseOfALocalFileUntilItOpens) {
  std::filesystem::create_symlink(local.path + "/old", shared.path + "/link");
  std::filesystem::create_symlink(local.path + "/new", shared.path + "/dangling");
  for (const std::string call : {
           "os.stat(local + '/old')",
           "os.open(local + '/new', os.O_CREAT)",
           "libc.syscall(2, (local + '/old').encode(), 0)",
           "os.stat('old', dir_fd=directory)",
           "os.stat(shared + '/link')",
           "os.open(shared + '/dangling', os.O_CREAT)",
           "os.stat(shared + '/../' + os.path.basename(local))",
           "os.stat(f'/proc/self/fd/{directory}/old')",
           "os.stat(f'/proc/{os.getpid()}/fd/{directory}/old')",
           "os.rename(shared + '/moved', local + '/moved')",
           "os.listdir(directory)",
           "os.fchmod(file, 0o600)",
           "os.utime(file)",
           "fcntl.flock(file, fcntl.LOCK_EX)",
           "fcntl.lockf(file, fcntl.LOCK_SH)",
           "mmap.mmap(file, 0, prot=mmap.PROT_READ)",
           "socket.socket(socket.AF_UNIX)",
           "libc.semctl(-1, 0, 0)",
           "os.system('true')",
       }) {
    SCOPED_TRACE(call);
    local.write("old", "text");
    shared.write("moved", "");
    std::filesystem::remove(local.path + "/new");
    Hosted hosted = start_gated(
        "directory, file = os.open(local, 0), os.open(local + '/old', 0)\nready(); next()\n" +
        call + "\nprint('done')");
    EXPECT_FALSE(is_holding(hosted));
    step(hosted);
    await_hold(hosted);
    await_in(proc_path(hosted.process->pid(), "status"), "tracing stop");
    EXPECT_FALSE(std::filesystem::exists(local.path + "/new"));
    must(open_gate(*hosted.process));
    EXPECT_EQ(hosted.read_line(), "done");
  }
}

TEST_F(ClosedGate, LetsSharedFilesAndItsOwnLogPassAndComesOff) {
  Hosted hosted = start_gated(R"(
log = open(local + '/log', 'w')
ready(); next()
print('step', file=log, flush=True); os.fsync(log); os.fstat(log.fileno())
os.makedirs(shared + '/a/b'); os.chdir(shared + '/a')
with open('b/new', 'w') as file: fcntl.flock(file, fcntl.LOCK_EX); file.write('text')
os.rename('b/new', 'name'); os.symlink(local, 'link'); os.unlink('link')
for path in '/dev/null', '/proc/self/status', '/proc/meminfo': open(path).read()
print(sorted(os.listdir()), open('name').read(), os.path.exists('no/such'))
next())");
  step(hosted);
  EXPECT_EQ(hosted.read_line(), "['b', 'name'] text False");
  EXPECT_FALSE(is_holding(hosted));
  EXPECT_EQ(must(read_file(local.path + "/log")), "step\n");
  must(open_gate(*hosted.process));
  EXPECT_THAT(must(read_proc(hosted.process->pid(), "status")), HasSubstr("TracerPid:\t0\n"));
  EXPECT_EQ(finish(hosted), "");
  EXPECT_EQ(hosted.wait(), 0);
}

TEST_F(ClosedGate, LetsAPathWithDotsPassWhileAnotherFileIsRenamed) {
  shared.write("a", "");
  std::filesystem::create_directory(shared.path + "/below");
  Hosted hosted = start_gated(R"(
ready(); next()
for _ in range(300): os.stat(shared + '/below/..' * 5)
print('passed'); next())");
  const std::jthread renaming([&](const std::stop_token& stop) {
    for (std::string from = shared.path + "/a", to = shared.path + "/b"; !stop.stop_requested();) {
      std::filesystem::rename(from, to);
      std::swap(from, to);
      std::this_thread::sleep_for(100us);
    }
  });
  step(hosted);
  EXPECT_EQ(hosted.read_line(), "passed");
}

TEST_F(ClosedGate, LetsPassWhatTheLibraryCallsUnderItsLock) {
  Hosted hosted = start_gated(R"(
memory, file = os.memfd_create('lent'), os.open(local + '/file', os.O_CREAT)
ready(); next()
os.open(f'/proc/self/fd/{memory}', os.O_RDWR); os.open('/', os.O_PATH); socket.socketpair()
print('passed', flush=True); next()
os.open(f'/proc/self/fd/{file}', os.O_RDWR))");
  step(hosted);
  EXPECT_EQ(hosted.read_line(), "passed");
  EXPECT_FALSE(is_holding(hosted));
  step(hosted);
  await_hold(hosted);
}

// The script takes and leaves the library's lock by hand, and makes no system call in between.
TEST_F(ClosedGate, LetsNoSignalOvertakeOneThatWasPutOff) {
  Hosted hosted = start_gated(fmt::format(R"(
import signal
reader, writer = os.pipe2(os.O_NONBLOCK); signal.set_wakeup_fd(writer); taken = []
for number in signal.SIGUSR1, signal.SIGUSR2:
    signal.signal(number, lambda *_: taken.append(1)); action = (ctypes.c_long * 19)()
    libc.sigaction(number, None, action); action[1] = -1; libc.sigaction(number, action, None)
ready()
libc.mmap(ctypes.c_long({}), 1 << 20, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
locks = (ctypes.c_uint32 * 2)(1, 0); address = ctypes.addressof(locks)
os.write(1, b'%d\n%d\n' % (address, address - threading.get_ident()))
while not locks[1]: pass
locks[0] = 0
while len(taken) < 2: pass
print(*os.read(reader, 2)))",
                                          guest_state_address));
  const int pid = hosted.process->pid();
  const RemoteMemory memory = must(RemoteMemory::open(pid));
  const Address locks = std::stoull(hosted.read_line());
  FileUsage usage{FileUsage::valid};
  usage.own_locks = std::stoll(hosted.read_line());
  must(memory.store(guest_state_address, usage));
  kill(pid, SIGUSR1);
  while (must(memory.load<OwnLocks>(locks)).count != 0) std::this_thread::sleep_for(1ms);
  kill(pid, SIGUSR2);
  EXPECT_EQ(hosted.read_line(), fmt::format("{} {}", SIGUSR1, SIGUSR2));
}

TEST_F(ClosedGate, IsTooSlowOnlyIfEveryRankKeepsYielding) {
  const Hosted yielding = start_gated("ready()\nwhile True: os.sched_yield()");
  const Hosted other = start_gated("ready(); next()");
  const std::array<const Gate*, 2> group{&gate_of(*yielding.process), &gate_of(*other.process)};
  while (check_gates_keep_up(std::span(group).first(1), 0)) EXPECT_FALSE(is_holding(yielding));
  EXPECT_EQ(error_of(check_gates_keep_up(group, 0)), "no error");
}

TEST_F(ClosedGate, HoldsAChildAndASecondThreadThroughAnAbortAndAMove) {
  Hosted hosted = start_gated(R"(
def work(): next(); os.write(1, b'read\n'); os.mkdir(local + f'/{threading.get_native_id()}')
reader, writer = os.pipe()
if not os.fork(): os.write(writer, b'.'); work(); os._exit(0)
os.read(reader, 1)
thread = threading.Thread(target=work); thread.start()
ready(); thread.join(); os.wait(); print(len(os.listdir(local))))");
  for (int worker = 0; worker < 2; ++worker) {
    step(hosted);
    EXPECT_EQ(hosted.read_line(), "read");
  }
  await_hold(hosted);
  for (const int pid : with_descendants(hosted.process->pid())) {
    const int last = must(list_threads(pid)).back();
    await_in(proc_path(last, "syscall"), "-1 ");  // stopped outside any call
  }
  {
    Move aborted(hosted);
    must(aborted.copy(Route()));
    aborted.checkpointer.thaw();
  }
  move(hosted);
  await_hold(hosted);
  EXPECT_TRUE(std::filesystem::is_empty(local.path));
  must(open_gate(*hosted.process));
  EXPECT_EQ(hosted.read_line(), "2");
}

// An ignored signal interrupts a call only in a thread that is traced.
TEST_F(ClosedGate, InterruptsNoCall) {
  Hosted hosted = start(R"(
poller = select.epoll(); poller.register(0)
ready()
print(libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(64), 1, 600000)); next())");
  const int pid = hosted.process->pid();
  await_in(proc_path(pid, "syscall"), "232 ");
  must(close_gate(*hosted.process, places()));
  for (int round = 0; round < 20; ++round) {
    await_in(proc_path(pid, "status"), "(sleeping)");
    kill(pid, SIGWINCH);
    await_in(proc_path(pid, "status"), "ShdPnd:\t0000000000000000");
  }
  EXPECT_FALSE(is_holding(hosted));
  must(open_gate(*hosted.process));
  step(hosted);
  EXPECT_EQ(hosted.read_line(), "1");
}

TEST_F(ClosedGate, LetsAStopSignalStopIt) {
  Hosted hosted = start_gated("ready(); next(); os.write(1, b'on\\n'); next()");
  const int pid = hosted.process->pid();
  await_in(proc_path(pid, "status"), "(sleeping)");
  kill(pid, SIGSTOP);
  await_in(proc_path(pid, "status"), "ShdPnd:\t0000000000000000");
  step(hosted);
  must(open_gate(*hosted.process));
  await_in(proc_path(pid, "status"), "(stopped)");
  must(close_gate(*hosted.process, places()));
  pollfd output{hosted.output.get(), POLLIN};
  EXPECT_EQ(poll(&output, 1, 0), 0);
  kill(pid, SIGCONT);
  EXPECT_EQ(hosted.read_line(), "on");
  EXPECT_FALSE(is_holding(hosted));
}

TEST_F(ClosedGate, LeavesAWaitForALockToItsSignal) {
  const Fd locked = must(open_file(local.path + "/lock", O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(flock(locked.get(), LOCK_EX), 0);
  Hosted hosted = start(R"(
signal.signal(signal.SIGUSR1, lambda *_: None); file = os.open(local + '/lock', 0)
ready(); print(libc.flock(file, fcntl.LOCK_EX), os.strerror(ctypes.get_errno())))");
  await_in(proc_path(hosted.process->pid(), "syscall"), "73 ");
  must(close_gate(*hosted.process, places()));
  await_hold(hosted);
  kill(hosted.process->pid(), SIGUSR1);
  must(open_gate(*hosted.process));
  EXPECT_EQ(hosted.read_line(), "-1 Interrupted system call");
}

// Each stop for the tracer is a switch of context. The kernel would reset a SIGSYS that it has to
// force on a thread which blocks it.
TEST_F(ClosedGate, ExemptsTheLibrarysPollsAndKeepsSignalsAsTheyAre) {
  Hosted hosted = start_gated(fmt::format(R"(
import resource
code = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
code.write(b'\xb8\x6e\0\0\0\x0f\x05' + ({}).to_bytes(8, 'little') + b'\xc3')
poll = ctypes.CFUNCTYPE(ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
def is_exempt():
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    assert all(poll() == 1 for _ in range(1000))
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before < 1000
signal.signal(signal.SIGSYS, lambda *_: print('handled'))
ready(); next()
first = is_exempt()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSYS])
assert not is_exempt() and signal.SIGSYS in signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGSYS])
signal.raise_signal(signal.SIGSYS)
assert is_exempt() == first
print(first)
os.mkdir(local + '/new'); print(is_exempt()))",
                                          own_call_mark));
  step(hosted);
  EXPECT_EQ(hosted.read_line(), "handled");
  EXPECT_EQ(hosted.read_line(), can_set_dispatch_by_ptrace() ? "True" : "False");
  await_hold(hosted);
  move(hosted);
  await_hold(hosted);
  EXPECT_TRUE(std::filesystem::is_empty(local.path));
  must(open_gate(*hosted.process));
  EXPECT_EQ(hosted.read_line(), "True");
}

// The sleep is a ppoll of no descriptors, with the timeout that the caller passes.
TEST_F(ClosedGate, FollowsEveryThreadButTheLibrarysServiceThread) {
  Hosted hosted = start_gated(fmt::format(R"(
import resource
code = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
code.write(b'\xb8\x0f\x01\0\0\x4d\x31\xd2\x0f\x05' + ({}).to_bytes(8, 'little') + b'\xc3')
sleep = ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_long, ctypes.c_long, ctypes.c_char_p)(
    ctypes.addressof(ctypes.c_char.from_buffer(code)))
def stops():
    before = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
    for _ in range(100): os.getppid()
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - before >= 100
def serve():
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    next(); libc.ppoll(None, 0, bytes(16), None); first = stops()
    sleep(0, 0, bytes(16)); print(first, stops()); served.set(); threading.Event().wait()
served = threading.Event(); threading.Thread(target=serve, daemon=True).start()
ready(); served.wait(); os.mkdir(local + '/new'); print('done'))",
                                          own_call_mark));
  step(hosted);
  EXPECT_EQ(hosted.read_line(), "True False");
  await_hold(hosted);
  move(hosted);
  await_hold(hosted);
  EXPECT_TRUE(std::filesystem::is_empty(local.path));
  must(open_gate(*hosted.process));
  EXPECT_EQ(hosted.read_line(), "done");
}

// The program makes no system call between the signals.
TEST_F(ClosedGate, RunsEachHandlerAtOnce) {
  Hosted hosted = start_gated(fmt::format(R"(
code = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
code.write(b'\xb8\x6e\0\0\0\x0f\x05' + ({}).to_bytes(8, 'little') + b'\xc3')
poll = ctypes.CFUNCTYPE(ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
handled = ctypes.c_int(-1)
def count(*_): handled.value += 1
signal.signal(signal.SIGUSR1, count)
ready(); next(); print(ctypes.addressof(handled)); poll(); handled.value = 0
while handled.value < 3: poll()
print(signal.pthread_sigmask(signal.SIG_BLOCK, [])))",
                                          own_call_mark));
  step(hosted);
  const Address handled = leading_number(hosted.read_line());
  const RemoteMemory memory = must(RemoteMemory::open(hosted.process->pid()));
  for (int count = 0; count < 3; ++count) {
    const Instant end = Clock::now() + timeout_milliseconds * 1ms;
    while (must(memory.load<int>(handled)) != count && Clock::now() < end) usleep(1000);
    ASSERT_EQ(must(memory.load<int>(handled)), count);
    kill(hosted.process->pid(), SIGUSR1);
  }
  EXPECT_EQ(hosted.read_line(), "set()");
}

TEST_F(ClosedGate, HoldsWhatWouldKeepTheRankFromMoving) {
  for (const char* call :
       {"socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)", "os.open('/dev/ptmx', os.O_RDWR)"}) {
    Hosted hosted = start_gated(fmt::format(
        "ready(); next(); os.open('/dev/null', 0); print('passed'); kept = {}; next()", call));
    step(hosted);
    EXPECT_EQ(hosted.read_line(), "passed");
    await_hold(hosted);
    move(hosted);
  }
}

TEST_F(ClosedGate, DoesNotCloseUnderASeccompFilter) {
  const Hosted hosted = start(R"(
seccomp = ctypes.CDLL('libseccomp.so.2'); seccomp.seccomp_init.restype = ctypes.c_void_p
assert seccomp.seccomp_load(ctypes.c_void_p(seccomp.seccomp_init(0x7fff0000))) == 0
ready(); next())");
  EXPECT_THAT(error_of(close_gate(*hosted.process, places())), HasSubstr("seccomp filter"));
  EXPECT_FALSE(gate_of(*hosted.process).is_closed());
}

TEST_F(ClosedGate, MakesEachCallOnceWhileItOpensClosesAndMoves) {
  Hosted hosted = start(fmt::format(R"(
code = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=7)
code.write(b'\xb8\x6e\0\0\0\x0f\x05' + ({}).to_bytes(8, 'little') + b'\xc3')
poll = ctypes.CFUNCTYPE(ctypes.c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
def count(name):
    file, calls = os.open(f'{{shared}}/{{name}}', os.O_CREAT | os.O_WRONLY), 0
    while not select.select([0], [], [], 0)[0]:
        calls += 1; poll(); time.process_time()
        assert libc.lseek(file, 1, os.SEEK_CUR) == calls
signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 0.002, 0.002)
child = os.fork()
thread = threading.Thread(target=count, args=(f'{{child}}a',)); thread.start()
if child: ready()
count(f'{{child}}b'); thread.join(); signal.setitimer(0, 0)
if child: print(os.wait()[1]))",
                                    own_call_mark));
  for (int round = 0; round < 30; ++round) {
    must(close_gate(*hosted.process, places()));
    if (round % 10 == 9) move(hosted);
    if (round % 3 == 2) must(Checkpointer(*hosted.process).try_capture());
    must(open_gate(*hosted.process));
  }
  EXPECT_EQ(finish(hosted), "0\n");
}

// A filter stands in for that kernel, in this thread and in the tracers that it starts.
TEST_F(ClosedGate, BeforeLinux64ClosesOnlyIfItMayBeSlow) {
  Hosted hosted = start("ready(); next(); os.mkdir(local + '/new'); print('done')");
  std::async(std::launch::async, [&] {
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    const scmp_arg_cmp is_dispatch{0, SCMP_CMP_MASKED_EQ, ~1ULL, 0x4210};
    ASSERT_EQ(seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(EIO), SYS_ptrace, 1, &is_dispatch), 0);
    ASSERT_EQ(seccomp_load(filter), 0);
    seccomp_release(filter);
    EXPECT_THAT(error_of(close_gate(*hosted.process, places(), false)), HasSubstr("Linux 6.4"));
    EXPECT_FALSE(gate_of(*hosted.process).is_closed());
    must(close_gate(*hosted.process, places(), true));
  }).get();
  step(hosted);
  await_hold(hosted);
  EXPECT_TRUE(std::filesystem::is_empty(local.path));
  must(open_gate(*hosted.process));
  EXPECT_EQ(hosted.read_line(), "done");
}

TEST_F(ClosedGate, PartsOnlyRanksThatShareNoOpenFile) {
  local.write("file", "text");
  const std::string reads = "file = open(local + '/file')";
  const std::string writes = "file = open(local + '/file', 'a')";
  const std::string maps =
      "with open(local + '/file', 'r+') as file: address = libc.mmap(0, 4, 1, ";
  EXPECT_THAT(parting_of(reads, reads), HasSubstr("rank 0 reads"));
  const std::string maps_to_read = maps + "mmap.MAP_PRIVATE, file.fileno(), 0)";
  EXPECT_EQ(parting_of(maps_to_read, reads), "no error");
  EXPECT_EQ(parting_of(writes, "file = open(local + '/other', 'w')"), "no error");
  EXPECT_EQ(parting_of("file = open(shared + '/x', 'a')", "file = open(shared + '/x', 'a')"),
            "no error");
  EXPECT_THAT(parting_of(writes, reads), HasSubstr("/file, which rank 1 has open too"));
  EXPECT_THAT(parting_of(maps + "mmap.MAP_PRIVATE, file.fileno(), 0)", writes),
              HasSubstr("/file, which rank 0 has open too"));
  EXPECT_THAT(parting_of(maps + "mmap.MAP_SHARED, file.fileno(), 0)", ""),
              HasSubstr("through a mapping"));
  EXPECT_THAT(parting_of(writes, "libc.inotify_add_watch(libc.inotify_init(), local.encode(), 2)"),
              HasSubstr("rank 1 watches files"));
  EXPECT_THAT(parting_of("", "names = os.scandir(local); names.__next__()"),
              HasSubstr("rank 1 is listing"));
}

}  // namespace
}  // namespace ferry::image
