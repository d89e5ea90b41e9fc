// What cannot move is refused by name, and the process runs on.
#include <linux/sched.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/codec.h"
#include "image/image.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

const std::string runs_on = "\nready(); input(); print('runs on')";

struct Case {
  const char* name;
  const char* script;
  const char* reason;
};

class Refusal : public testing::TestWithParam<Case> {};

INSTANTIATE_TEST_SUITE_P(
    Holding, Refusal,
    testing::Values(
        Case{"Listener", "s = socket.create_server(('127.0.0.1', 0))",
             "foreign socket on 127.0.0.1"},
        Case{"AbstractListener", "s = socket.socket(socket.AF_UNIX); s.bind(''); s.listen()",
             "foreign socket"},
        Case{"ListenerWithoutItsName",
             "p = os.environ['TMPDIR'] + '/s'; s = socket.socket(socket.AF_UNIX); s.bind(p)\n"
             "s.listen(); os.remove(p); open(p, 'w').close()",
             "has been renamed, removed"},
        Case{"ConnectionNotYetAccepted",
             "p = os.environ['TMPDIR'] + '/s'; s = socket.socket(socket.AF_UNIX); s.bind(p)\n"
             "s.listen(); c = socket.socket(socket.AF_UNIX); c.connect(p)",
             "yet to accept a connection"},
        Case{"Datagrams", "s = socket.socket(type=socket.SOCK_DGRAM); s.connect(('127.0.0.1', 9))",
             "foreign socket to 127.0.0.1 port 9"},
        Case{"ChildWithASocket",
             "s = socket.create_server(('127.0.0.1', 0))\n"
             "if os.fork() == 0: os.closerange(0, 3); signal.pause()\n"
             "s.close()",
             "its child process (python3"},
        Case{"GroupWithoutLeader",
             "if os.fork() == 0: os.setpgid(0, 0); os.system('sleep 1000 >/dev/null 2>&1 &'); "
             "os._exit(0)\n"
             "os.wait()",
             "leader of its process group"},
        Case{"Daemon",
             "if os.fork() == 0: os.setsid(); os.system('sleep 1000 >/dev/null 2>&1 &'); "
             "os._exit(0)\n"
             "os.wait()",
             "as a daemon is"},
        Case{"ReportedEdge",
             "e = select.epoll(); e.register(os.eventfd(1), select.EPOLLIN | select.EPOLLET); "
             "e.poll()",
             "--accept epoll-events"},
        Case{"FiredOneShot",
             "e = select.epoll(); e.register(os.pipe()[1], select.EPOLLOUT | select.EPOLLONESHOT); "
             "e.poll()",
             "--accept epoll-events"},
        Case{"Terminal", "os.close(os.openpty()[0])", "a terminal"},
        Case{"Inotify", "ctypes.CDLL(None).inotify_init()", "inotify"},
        Case{"NamedPipe", "p = os.environ['TMPDIR'] + '/p'; os.mkfifo(p); os.open(p, os.O_RDWR)",
             "named pipe"},
        Case{"SystemVMemory",
             "c = ctypes.CDLL(None); i = c.shmget(0, 4096, 0o600); c.shmat(i, None, 0); "
             "c.shmctl(i, 0, None)",
             "System V"},
        Case{"RemovedDirectory",
             "p = os.environ['TMPDIR'] + '/d'; os.mkdir(p); os.chdir(p); os.rmdir(p)",
             "working directory"}),
    [](const auto& test) { return test.param.name; });

TEST_P(Refusal, BeforeTheFreezeAndAgainInIt) {
  Hosted hosted = python(GetParam().script + runs_on);
  Checkpointer checkpointer(*hosted.process);
  EXPECT_THAT(error_of(checkpointer.inspect()), HasSubstr(GetParam().reason));
  EXPECT_THAT(error_of(checkpointer.freeze()), HasSubstr(GetParam().reason));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST(Refusals, ChangedGroupId) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can change it";
  Hosted hosted = python("os.setegid(4242)" + runs_on);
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
  Hosted hosted = python(fmt::format("os.open('{}', os.O_PATH){}", device, runs_on));
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).inspect()), HasSubstr("a GPU"));
}

TEST(Refusals, GuardInSharedMemory) {
  Hosted hosted = python(
      "m = mmap.mmap(-1, 8192)\ntry: m.madvise(102, 0, 4096)\nexcept OSError: pass" + runs_on);
  if (!kernel_shows_guards()) GTEST_SKIP() << "the kernel does not show guards";
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).inspect()), HasSubstr("a guard at"));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST(Refusals, ReservedCpuTime) {
  Hosted hosted = python(runs_on);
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
  const Hosted hosted = python(runs_on);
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
  Hosted holder = python(lock + "fcntl.flock(file, fcntl.LOCK_EX)" + runs_on);
  const Hosted waiter = python(lock + "ready(); fcntl.flock(file, fcntl.LOCK_EX)");
  await_in("/proc/locks", fmt::format("-> FLOCK  ADVISORY  WRITE {} ", waiter.process->pid()));
  EXPECT_THAT(error_of(Checkpointer(*holder.process).freeze()), HasSubstr("another process waits"));
  EXPECT_EQ(finish(holder), "runs on\n");
}

TEST(Refusals, NoReleaseIfALockedFileChangedInTheGap) {
  const TemporaryDirectory directory;
  Hosted hosted = python(fmt::format(
      "file = open('{}/lock', 'w'); file.truncate(1); fcntl.lockf(file, fcntl.LOCK_EX){}",
      directory.path, runs_on));
  Move attempt(hosted);
  must(attempt.copy(Route()));
  directory.write("lock", "slipped in");
  EXPECT_THAT(error_of(attempt.commit()), HasSubstr("another process changed"));
}

}  // namespace
}  // namespace ferry::image
