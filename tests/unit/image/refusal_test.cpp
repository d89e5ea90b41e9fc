// What cannot move is refused by name, and the process runs on.
#include "base/refusal.h"

#include <fcntl.h>
#include <linux/sched.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/codec.h"
#include "image/image.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

const std::string goes_on = "\nready(); input(); print('runs on')";

struct RefusalCase {
  const char* name;
  const char* script;
  const char* reason;
};

class Refusal : public testing::TestWithParam<RefusalCase> {};

INSTANTIATE_TEST_SUITE_P(
    Holding, Refusal,
    testing::Values(
        RefusalCase{"Listener", "s = socket.create_server(('127.0.0.1', 0))",
                    "foreign socket on 127.0.0.1"},
        RefusalCase{"AbstractListener", "s = socket.socket(socket.AF_UNIX); s.bind(''); s.listen()",
                    "foreign socket"},
        RefusalCase{
            "ListenerWithoutItsName",
            "p = os.environ['FERRY_SCRATCH'] + '/s'; s = socket.socket(socket.AF_UNIX); s.bind(p)\n"
            "s.listen(); os.remove(p); open(p, 'w').close()",
            "has been renamed, removed"},
        RefusalCase{
            "ConnectionNotYetAccepted",
            "p = os.environ['FERRY_SCRATCH'] + '/s'; s = socket.socket(socket.AF_UNIX); s.bind(p)\n"
            "s.listen(); c = socket.socket(socket.AF_UNIX); c.connect(p)",
            "yet to accept a connection"},
        RefusalCase{"Datagrams",
                    "s = socket.socket(type=socket.SOCK_DGRAM); s.connect(('127.0.0.1', 9))",
                    "foreign socket to 127.0.0.1 port 9"},
        RefusalCase{"ChildWithASocket",
                    "s = socket.create_server(('127.0.0.1', 0))\n"
                    "if os.fork() == 0: os.closerange(0, 3); signal.pause()\n"
                    "s.close()",
                    "its child process (python3"},
        RefusalCase{
            "GroupWithoutLeader",
            "if os.fork() == 0: os.setpgid(0, 0); os.system('sleep 1000 >/dev/null 2>&1 &'); "
            "os._exit(0)\n"
            "os.wait()",
            "leader of its process group"},
        RefusalCase{"Daemon",
                    "if os.fork() == 0: os.setsid(); os.system('sleep 1000 >/dev/null 2>&1 &'); "
                    "os._exit(0)\n"
                    "os.wait()",
                    "as a daemon is"},
        RefusalCase{"ReportedEdgeOfDatagrams",
                    "a, b = socket.socketpair(type=socket.SOCK_DGRAM); b.send(b'x')\n"
                    "e = select.epoll(); e.register(a, select.EPOLLIN | select.EPOLLET); "
                    "e.poll()",
                    "--accept epoll-events"},
        RefusalCase{"FiredOneShot",
                    "r, w = os.pipe(); os.write(w, b'x'); e = select.epoll()\n"
                    "e.register(r, select.EPOLLIN | select.EPOLLONESHOT); e.poll(); os.read(r, 1)",
                    "--accept epoll-events"},
        RefusalCase{"Terminal", "os.close(os.openpty()[0])", "a terminal"},
        RefusalCase{"NamedPipe",
                    "p = os.environ['FERRY_SCRATCH'] + '/p'; os.mkfifo(p); os.open(p, os.O_RDWR)",
                    "named pipe"},
        RefusalCase{"SystemVMemory",
                    "c = ctypes.CDLL(None); i = c.shmget(0, 4096, 0o600); c.shmat(i, None, 0); "
                    "c.shmctl(i, 0, None)",
                    "System V"},
        RefusalCase{"RemovedDirectory",
                    "p = os.environ['FERRY_SCRATCH'] + '/d'; os.makedirs(p + '/e')\n"
                    "os.chdir(p + '/e'); os.rmdir(p + '/e'); os.rmdir(p)",
                    "working directory"}),
    [](const auto& test) { return test.param.name; });

TEST_P(Refusal, BeforeTheFreezeAndAgainInIt) {
  Hosted hosted = python(GetParam().script + goes_on);
  Checkpointer checkpointer(*hosted.process);
  EXPECT_THAT(error_of(checkpointer.inspect()), HasSubstr(GetParam().reason));
  EXPECT_THAT(error_of(checkpointer.freeze()), HasSubstr(GetParam().reason));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST_P(Refusal, ShowsInTheStatus) {
  ObstacleCheck check;
  EXPECT_THAT(error_of(status_of(python(GetParam().script + goes_on), check)),
              HasSubstr(GetParam().reason));
}

// A glance sees none of these.
class HiddenObstacle : public testing::TestWithParam<RefusalCase> {};

INSTANTIATE_TEST_SUITE_P(
    Holding, HiddenObstacle,
    testing::Values(
        RefusalCase{
            "Lease",
            "f = open(path); fcntl.fcntl(f, fcntl.F_SETLEASE, fcntl.F_RDLCK); fcntl.fcntl(f, "
            "fcntl.F_SETFL, 0)",
            "its descriptor|a lease"},
        RefusalCase{
            "LockThroughMapping",
            "f = open(path); fcntl.flock(f, fcntl.LOCK_SH); map_file(f, 4096, 1, 2); f.close()",
            "through a mapping alone"},
        RefusalCase{"ChangedMappingOfDeletedFile",
                    "f = open(path); ctypes.memset(map_file(f, 4096, 3, 2), 1, 1); f.close()\n"
                    "os.remove(path)",
                    "--accept deleted-mappings"},
        RefusalCase{"MappingPastTheEnd",
                    "f = open(path); map_file(f, 65536, 1, 2); f.close(); os.remove(path)",
                    "reaches past the end"},
        RefusalCase{"MappingUnderAnotherName",
                    "f = open(path); map_file(f, 4096, 1, 1); f.close()\n"
                    "os.link(path, path + '2'); os.remove(path)",
                    "another name"},
        RefusalCase{"WatchOfAClosedDescriptor",
                    "r, w = os.pipe(); e = select.epoll(); e.register(r); os.dup(r); os.close(r)",
                    "no longer descriptor"},
        RefusalCase{
            "RobustMutex",
            "m = ctypes.c_void_p(map_file(open(path, 'r+'), 4096, 3, 1)); a = ctypes.c_buffer(8)\n"
            "c.pthread_mutexattr_setrobust(a, 1); c.pthread_mutex_init(m, a)\n"
            "c.pthread_mutex_lock(m)",
            "--accept robust-mutexes"},
        RefusalCase{"ThreadWithItsOwnDirectory",
                    "done = threading.Event()\n"
                    "def run(): c.unshare(0x200); done.set(); time.sleep(1000)\n"
                    "threading.Thread(target=run, daemon=True).start(); done.wait()",
                    "a move cannot keep"}),
    [](const auto& test) { return test.param.name; });

// Python's own mappings keep a descriptor.
std::string with_file_in(const TemporaryDirectory& directory) {
  return fmt::format(
      "path = '{}/file'; c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p\n"
      "def map_file(f, size, protection, flags):\n"
      "  return c.mmap(None, ctypes.c_size_t(size), protection, flags, f.fileno(), None)\n",
      directory.path);
}

TEST_P(HiddenObstacle, StatusDryRunAndMoveAgreeOnceItAppears) {
  const TemporaryDirectory directory;
  directory.write("file", std::string(4096, 'x'));
  Hosted hosted =
      python(with_file_in(directory) + "ready(); input()\n" + GetParam().script + goes_on);
  ObstacleCheck check;
  for (int run = 0; run < 3; ++run) must(status_of(hosted, check));
  must(write_all(hosted.input.get(), as_bytes("\n")));
  ASSERT_EQ(hosted.read_line(), "ready");
  Result<> status;
  for (int run = 0; run < 4 && status; ++run) status = status_of(hosted, check);
  const auto names_it = testing::ContainsRegex(GetParam().reason);
  EXPECT_THAT(error_of(status), names_it);
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).try_capture()), names_it);
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).freeze()), names_it);
}

TEST(Status, AFileThatAnotherProcessWritesIsAnObstacleUntilThatEnds) {
  const TemporaryDirectory directory;
  directory.write("file", std::string(4096, 'x'));
  const Hosted reader =
      python(with_file_in(directory) + "map_file(open(path), 4096, 1, 1)" + goes_on);
  Hosted writer =
      python(with_file_in(directory) + "map_file(open(path, 'r+'), 4096, 3, 1)" + goes_on);
  ObstacleCheck check;
  EXPECT_THAT(error_of(status_of(reader, check)), HasSubstr("shares memory"));
  finish(writer);
  writer.wait();
  EXPECT_THAT(error_of(status_of(reader, check)), testing::Not(HasSubstr("shares memory")));
}

TEST(Status, APipeToAnOutsiderIsAnObstacle) {
  Hosted hosted = python("r, w = os.pipe(); ready(); print(w); input(); os.close(w)" + goes_on);
  const Fd end = must(open_file(
      fmt::format("/proc/{}/fd/{}", hosted.process->pid(), hosted.read_line()), O_WRONLY));
  must(write_all(hosted.input.get(), as_bytes("\n")));
  ASSERT_EQ(hosted.read_line(), "ready");
  ObstacleCheck check;
  EXPECT_THAT(error_of(status_of(hosted, check)), HasSubstr("a pipe to a process outside"));
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).try_capture()), HasSubstr("a pipe to a"));
}

// This process stands in for sssd, which a user's survey would not see either.
TEST(Status, ADaemonsMappedCacheIsAnObstacle) {
  if (access("/run/lock", W_OK) != 0) GTEST_SKIP() << "no directory of the system can be written";
  const TemporaryDirectory directory(fmt::format("/run/lock/ferry-test-{:x}", random_number()));
  directory.write("file", std::string(4096, 'x'));
  const Hosted reader =
      python(with_file_in(directory) + "map_file(open(path), 4096, 1, 1)" + goes_on);
  std::filesystem::last_write_time(directory.path + "/file", std::chrono::file_clock::now() - 1h);
  ObstacleCheck before;
  must(status_of(reader, before));
  const Fd cache = must(open_file(directory.path + "/file", O_RDWR));
  ASSERT_EQ(lockf(cache.get(), F_TLOCK, 1), 0);
  ObstacleCheck after;
  EXPECT_THAT(error_of(status_of(reader, after)), HasSubstr("is written on this node"));
}

TEST(Refusals, HaveAKindALossAndASide) {
  const Hosted hosted = python(
      "a, b = socket.socketpair(type=socket.SOCK_DGRAM); b.send(b'x')\n"
      "e = select.epoll(); e.register(a, select.EPOLLIN | select.EPOLLET)\n"
      "if os.fork() == 0: signal.pause()\n"
      "e.close()" +
      goes_on);
  const Result<Manifest> refused = Checkpointer(*hosted.process).inspect();
  ASSERT_TRUE(failed_as(refused, ErrorKind::child_process));
  EXPECT_EQ(refused.error().loss, Loss::epoll_events);
  EXPECT_EQ(refused.error().side, Side::source);
  EXPECT_TRUE(refused.error().transient);
}

TEST(Refusals, ChangedGroupId) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can change it";
  Hosted hosted = python("os.setegid(4242)" + goes_on);
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).inspect()), HasSubstr("changed its Gid"));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST(Refusals, Gpu) {
  const TemporaryDirectory directory;
  const std::string device = directory.path + "/dev/nvidia0";
  std::filesystem::create_directory(directory.path + "/dev");
  if (mknod(device.c_str(), S_IFCHR | 0600, makedev(195, 0)) != 0) {
    ASSERT_EQ(errno, EPERM);
    GTEST_SKIP() << "only root can make a device";
  }
  Hosted hosted = python(fmt::format("os.open('{}', os.O_PATH){}", device, goes_on));
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).inspect()), HasSubstr("a GPU"));
}

TEST(Refusals, GuardInSharedMemory) {
  Hosted hosted = python(
      "m = mmap.mmap(-1, 8192)\ntry: m.madvise(102, 0, 4096)\nexcept OSError: pass" + goes_on);
  if (!kernel_shows_guards()) GTEST_SKIP() << "the kernel does not show guards";
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).inspect()), HasSubstr("a guard at"));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST(Refusals, ReservedCpuTime) {
  Hosted hosted = python(goes_on);
  const struct {
    std::uint32_t size = 48, policy = SCHED_DEADLINE;
    std::uint64_t flags = 0, priorities = 0;
    std::uint64_t run_nanoseconds = 2'000'000, deadline_nanoseconds = 10'000'000, period = 0;
  } reservation;
  if (syscall(SYS_sched_setattr, hosted.process->pid(), &reservation, 0) != 0) {
    ASSERT_THAT(errno, testing::AnyOf(EPERM, EBUSY));
    GTEST_SKIP() << "only root on all CPUs can reserve their time";
  }
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).freeze()), HasSubstr("SCHED_DEADLINE"));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST(Refusals, ProcessWithoutNamespaces) {
  const Hosted hosted = Hosted::start({.arguments = {"cat"}, .movable = false});
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).inspect()),
              HasSubstr("not started as movable"));
}

template <class Needs>
std::string refusal_if(std::string_view part, const std::function<void(Needs&)>& change) {
  const Hosted hosted = python(goes_on);
  Manifest manifest = must(Checkpointer(*hosted.process).inspect());
  auto requirements = must(decode<Requirements>(manifest.requirements));
  alter_section(requirements.sections, part, change);
  manifest.requirements = encode(requirements);
  return error_of(Restorer::prepare(manifest, Hosted().make_host_resources()));
}

TEST(Refusals, ThreadIdBeyondPidMax) {
  EXPECT_THAT(
      refusal_if<std::int32_t>("threads", [](std::int32_t& highest_id) { highest_id = 5'000'000; }),
      HasSubstr("kernel.pid_max"));
}

TEST(Refusals, LesserCpu) {
  EXPECT_THAT(
      refusal_if<CpuNeeds>("cpu", [](CpuNeeds& needs) { needs.features.emplace_back("ZZZ"); }),
      HasSubstr("CPU lacks ZZZ"));
}

TEST(Refusals, LockThatAnotherProcessWaitsFor) {
  const TemporaryDirectory directory;
  const std::string lock = fmt::format("file = open('{}/lock', 'w')\n", directory.path);
  Hosted holder = python(lock + "fcntl.flock(file, fcntl.LOCK_EX)" + goes_on);
  const Hosted waiter = python(lock + "ready(); fcntl.flock(file, fcntl.LOCK_EX)");
  await_in("/proc/locks", fmt::format("-> FLOCK  ADVISORY  WRITE {} ", waiter.process->pid()));
  EXPECT_THAT(error_of(Checkpointer(*holder.process).freeze()), HasSubstr("another process waits"));
  EXPECT_EQ(finish(holder), "runs on\n");
}

TEST(Refusals, NoReleaseIfALockedFileChangedInTheGap) {
  const TemporaryDirectory directory;
  Hosted hosted = python(fmt::format(
      "file = open('{}/lock', 'w'); file.truncate(1); fcntl.lockf(file, fcntl.LOCK_EX){}",
      directory.path, goes_on));
  Move attempt(hosted);
  must(attempt.copy(Route()));
  directory.write("lock", "slipped in");
  EXPECT_THAT(error_of(attempt.commit()), HasSubstr("another process changed"));
}

}  // namespace
}  // namespace ferry::image
