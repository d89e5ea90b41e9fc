// A process moves with its wrappers and children, and all that ties them together.
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

// child(f) forks a process that runs f when the script calls go().
const std::string helpers = R"(
go_read, go_write = os.pipe()
def child(work, first=lambda: None):
    done_read, done_write = os.pipe()
    pid = os.fork()
    if pid == 0:
        os.close(go_write); first(); os.close(done_write); os.read(go_read, 1)
        os._exit(work() or 0)
    os.close(done_write); os.read(done_read, 1); os.close(done_read)
    return pid
def go(): ready(); input(); os.close(go_write)
def status(pid): return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
def zombie(work):
    pid = os.fork()
    if pid == 0: work()
    os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    return pid
)";

struct Case {
  const char* name;
  const char* script;
  const char* output;
};

const std::array cases{
    Case{"ExitStatusAndSignals", R"(
a, b = child(lambda: 7), child(signal.pause)
go(); os.kill(b, signal.SIGTERM); print(status(a), status(b)))",
         "7 -15\n"},
    Case{"PidsGroupsAndSessions", R"(
def relations():
    pids = sorted(int(name) for name in os.listdir('/proc') if name.isdigit())
    return [(pid, open(f'/proc/{pid}/stat').read().split()[3:6]) for pid in pids]
leader = child(lambda: 0, lambda: os.setpgid(0, 0))
child(lambda: 0, lambda: os.setpgid(0, leader))
child(lambda: 0, lambda: (os.setsid(), os.system('true'), os.spawnlp(os.P_NOWAIT, 'true', 'true')))
os.system('sleep 1000 >/dev/null 2>&1 &')
before = relations()
ready(); input(); print(len(before), relations() == before))",
         "7 True\n"},
    Case{"ParentMayStillSetTheGroupOfAFork", R"(
pid = child(signal.pause)
go(); os.setpgid(pid, pid); os.killpg(pid, signal.SIGKILL); print(status(pid)))",
         "-9\n"},
    Case{"Zombies", R"(
def die(number): signal.signal(signal.SIGPIPE, signal.SIG_DFL); os.kill(os.getpid(), number)
pids = [zombie(lambda: os._exit(3)), zombie(lambda: die(9)), zombie(lambda: die(signal.SIGPIPE))]
signal.signal(signal.SIGCHLD, lambda *_: print('a second SIGCHLD'))
go(); print(*map(status, pids)))",
         "3 -9 -13\n"},
    Case{"PendingSigchld", R"(
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
pid = zombie(lambda: os._exit(5))
go(); info = signal.sigtimedwait([signal.SIGCHLD], 0); print(info.si_pid == pid, info.si_status))",
         "True 5\n"},
    Case{"SharedOffset", R"(
file = os.open(os.environ['FERRY_SCRATCH'] + '/log', os.O_RDWR | os.O_CREAT); os.write(file, b'a')
pid = child(lambda: os.write(file, b'b'))
go(); status(pid); os.write(file, b'c'); print(os.pread(file, 9, 0)))",
         "b'abc'\n"},
    Case{"FullPipeAndItsEnd", R"(
r, w = os.pipe(); data = os.urandom(300000)
if os.fork() == 0: os.write(w, data); os._exit(0)
os.close(w); select.select([r], [], [])
go(); print(os.fdopen(r, 'rb').read() == data))",
         "True\n"},
    Case{"SocketPair", R"(
near, far = socket.socketpair(); near.send(b'ping')
pid = child(lambda: far.send(far.recv(9) + b'pong'), near.close); far.close()
go(); print(near.recv(9), status(pid), near.recv(9)))",
         "b'pingpong' 8 b''\n"},
    Case{"ListenerAndItsConnection", R"(
path = os.environ['FERRY_SCRATCH'] + '/listener'
server = socket.socket(socket.AF_UNIX); server.bind(path); server.listen(); os.chmod(path, 0o640)
def call(word): client = socket.socket(socket.AF_UNIX); client.connect(path); client.send(word); return client
old = call(b'old'); accepted = server.accept()[0]
pid = child(lambda: call(b'new') and 0)
go(); print(accepted.recv(9), server.accept()[0].recv(9), server.getsockname() == path, oct(os.stat(path).st_mode)))",
         "b'old' b'new' True 0o140640\n"},
    Case{"SharedMemory", R"(
shared, private = mmap.mmap(-1, 1 << 20), mmap.mmap(-1, 4096, mmap.MAP_PRIVATE); shared[0] = 1
def work(): shared[9000] = shared[0] + 1; private[0] = 9
pid = child(work)
go(); status(pid); print(shared[9000], private[0]))",
         "2 0\n"},
    Case{"MemoryWhoseFileOnlyTheChildHasOpen", R"(
file = os.memfd_create('m'); os.write(file, b'a')
c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p
address = c.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, file, 0)
pid = child(lambda: os.pwrite(file, b'b', 0)); os.close(file)
go(); status(pid); print(ctypes.string_at(address, 1)))",
         "b'b'\n"},
    Case{"Locks", R"(
path = os.environ['FERRY_SCRATCH'] + '/lock'; file = open(path, 'w'); fcntl.flock(file, fcntl.LOCK_EX)
def is_locked(lock):
    try: lock(open(path, 'w'), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError: return True
pid = child(lambda: 0, lambda: fcntl.lockf(file, fcntl.LOCK_EX)); file.close()
ready(); input(); print(is_locked(fcntl.flock), is_locked(fcntl.lockf))
os.close(go_write); status(pid); print(is_locked(fcntl.flock), is_locked(fcntl.lockf)))",
         "True True\nNone None\n"},
    Case{"StandardOutputOpenedAnew", R"(
pid = child(lambda: 0, lambda: os.open('/dev/stdout', os.O_WRONLY | os.O_NONBLOCK))
go(); status(pid); print(os.get_blocking(1)))",
         "True\n"},
    Case{"PoolOfWorkers", R"(
import multiprocessing
count = multiprocessing.Value('i', 0)
def add(n):
    with count.get_lock(): count.value += n
    return n * n
with multiprocessing.Pool(3) as pool:
    pool.map(add, range(10)); go(); print(sum(pool.map(add, range(10))), count.value))",
         "285 90\n"},
};

class Tree : public testing::TestWithParam<Case> {};

INSTANTIATE_TEST_SUITE_P(Keeps, Tree, testing::ValuesIn(cases),
                         [](const auto& test) { return test.param.name; });

TEST_P(Tree, OverAnAbortAndTwoMoves) {
  Hosted hosted = python(helpers + GetParam().script);
  {
    Move attempt(hosted);
    must(attempt.copy(Route()));
    attempt.checkpointer.thaw();
  }
  move(hosted);
  move(hosted, Route(3));
  EXPECT_EQ(finish(hosted), GetParam().output);
}

// `wrapper` runs the script as "$@".
Hosted wrapped(const std::string& wrapper, const std::string& script) {
  Hosted hosted = Hosted::start({{"sh", "-c", wrapper, "sh", "python3", "-uc",
                                  "import os\ndef ready(): print(os.getpid())\n" + script}});
  hosted.process->set_main_pid(std::stoi(hosted.read_line()));
  return hosted;
}

TEST(Trees, AWrappedProcessHasThePrecopy) {
  Hosted hosted = wrapped(R"("$@" | cat; echo the end)", R"(
import subprocess
data = os.urandom(40 << 20); digest = hash(data)
cat = subprocess.Popen('cat', stdin=subprocess.PIPE)
ready(); input(); cat.communicate(b'from cat\n'); print(hash(data[:-1] + data[-1:]) == digest))");
  Move attempt(hosted);
  EXPECT_LT(attempt.copy_ahead(Route(), Checkpointer::Tracking::if_possible, [] {}), 20 * mebibyte);
  must(attempt.commit());
  EXPECT_EQ(must(read_proc(hosted.process->pid(), "comm")), "python3\n");
  EXPECT_EQ(finish(hosted), "from cat\nTrue\nthe end\n");
}

TEST(Trees, EachProcessKeepsTheRoomForItsStack) {
  Hosted hosted = wrapped(R"(ulimit -s $(ulimit -Hs); "$@"; true)", R"(
import ctypes, mmap
def place(): return ctypes.addressof(ctypes.c_char.from_buffer(mmap.mmap(-1, 1 << 30))) >> 45
before = place(); ready(); input(); print(place() == before))");
  move(hosted);
  EXPECT_EQ(finish(hosted), "True\n");
}

TEST(Trees, AScriptThatStartsProgramsAllTheTime) {
  const TemporaryDirectory directory;
  Hosted hosted = Hosted::shell(fmt::format(
      "echo ready; n=0; until [ -e {}/stop ]; do m=$(expr $n + 1 | cat | cat) || echo failed; "
      "[ $m = $((n += 1)) ] || echo wrong; done; echo done",
      directory.path));
  hosted.read_line();
  for (int moves = 0; moves < 20; ++moves) move(hosted);
  directory.write("stop", "");
  EXPECT_EQ(hosted.unread + must(read_to_end(hosted.output.get())), "done\n");
}

int child_of(const Hosted& hosted) {
  return children_of(hosted.process->pid()).at(0);
}

TEST(Trees, ASignalToAFrozenChildFollowsIt) {
  Hosted hosted = python(helpers + "pid = child(signal.pause); go(); print(status(pid))");
  Move attempt(hosted);
  must(attempt.copy(Route()));
  kill(child_of(hosted), SIGUSR1);
  const Bytes late = attempt.checkpointer.late_signals();
  must(attempt.commit());
  must(hosted.process->deliver(late));
  EXPECT_EQ(finish(hosted), "-10\n");
}

TEST(Trees, ACopyFreesItsMemoryBeforeItsLastSignalsAreRead) {
  Hosted hosted = python(helpers + "state = b'x' * (64 << 20); go(); print(state.count(b'x'))");
  Move attempt(hosted);
  must(attempt.copy(Route()));
  EXPECT_TRUE(attempt.checkpointer.late_signals().empty());
  const std::string status = must(read_proc(hosted.process->pid(), "status"));
  EXPECT_LT(leading_number(value_after(status, "RssAnon")) * kibibyte, 32 * mebibyte);
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "67108864\n");
}

TEST(Trees, TheRestRunsOnIfAFrozenChildIsKilled) {
  Hosted hosted = python(helpers + "pid = child(signal.pause); go(); print(status(pid))");
  Move attempt(hosted);
  must(attempt.prepare());
  must(attempt.checkpointer.freeze());
  const int child = child_of(hosted);
  kill(child, SIGKILL);
  await_in(proc_path(child, "status"), "zombie");
  EXPECT_FALSE(Route().copy(attempt.checkpointer, *attempt.restorer));
  attempt.checkpointer.thaw();
  EXPECT_EQ(finish(hosted), "-9\n");
}

TEST(Trees, NoCommitWithoutEveryProcess) {
  Hosted hosted = python(helpers + "pid = child(lambda: 4); go(); print(status(pid))");
  Move attempt(hosted);
  must(attempt.copy(Route()));
  ASSERT_TRUE(attempt.restorer->is_whole());
  const int copy = children_of(attempt.restorer->pid()).at(0);
  kill(copy, SIGKILL);
  await_in(proc_path(copy, "status"), "zombie");
  EXPECT_FALSE(attempt.restorer->is_whole());
  attempt.checkpointer.thaw();
  EXPECT_EQ(finish(hosted), "4\n");
}

TEST(Trees, AStoppedChildIsRefusedAndStaysStopped) {
  Hosted hosted = python(helpers + R"(
pid = child(lambda: print('child')); os.kill(pid, signal.SIGSTOP); os.waitpid(pid, os.WUNTRACED)
go(); print('parent'); os.kill(pid, signal.SIGCONT); status(pid))");
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).freeze()),
              HasSubstr("a signal has stopped it"));
  await_in(proc_path(child_of(hosted), "status"), "(stopped)");
  EXPECT_EQ(finish(hosted), "parent\nchild\n");
}

TEST(Trees, AChildIsComparedLikeItsParent) {
  Hosted hosted = python(helpers + R"(
def confine(): c = ctypes.CDLL(None); c.unshare(0x10000000); c.unshare(0x04000000)
pid = child(lambda: 0, confine); go())");
  const Result<Manifest> manifest = Checkpointer(*hosted.process).inspect();
  EXPECT_THAT(error_of(manifest), testing::ContainsRegex("child process .python3.*namespace"));
  EXPECT_TRUE(!manifest && manifest.error().transient);
}

TEST(Trees, AWrapperThatIsReplacedDuringTheMoveAbortsIt) {
  Hosted hosted = wrapped(R"("$@" & read line; exec sh -c 'echo replaced; exec cat')",
                          "import time; ready(); os.close(1); os.close(2); time.sleep(1000)");
  Move attempt(hosted);
  must(attempt.prepare());
  must(write_all(hosted.input.get(), as_bytes("\n")));
  ASSERT_EQ(hosted.read_line(), "replaced");
  must(attempt.checkpointer.freeze());
  EXPECT_THAT(error_of(Route().copy(attempt.checkpointer, *attempt.restorer)),
              HasSubstr("executed a program during the move"));
}

}  // namespace
}  // namespace ferry::image
