// What asynchronous runtimes hold: epoll's edges, inotify, io_uring, and connections.
#include <thread>

#include "image/proc.h"
#include "unit/image/kernel_features.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

// A dry run and two moves, so that the source is seen to be unharmed, and the copy to move on.
std::string output_after_moves(const std::string& script) {
  Hosted hosted = python(script);
  must(Checkpointer(*hosted.process).try_capture());
  move(hosted);
  move(hosted);
  return finish(hosted);
}

std::string refusal_of(const std::string& script) {
  const Hosted hosted = python(script + "\nready(); input()");
  return error_of(Checkpointer(*hosted.process).try_capture());
}

TEST(Edges, EachEventComesOnce) {
  EXPECT_EQ(output_after_moves(R"(
e, names, edge = select.epoll(), {}, select.EPOLLIN | select.EPOLLET
def watch(name, events, ends):
  names[ends[0]] = name; e.register(ends[0], events); os.write(ends[1], b'x'); return ends[1]
seen = watch('seen', edge, [s.detach() for s in socket.socketpair()])
os.close(watch('closed', edge, os.pipe()))
fired = watch('fired', select.EPOLLIN | select.EPOLLONESHOT, os.pipe())
watch('level', select.EPOLLIN, os.pipe())
e.poll()
watch('new', edge, os.pipe())
watch('armed', select.EPOLLIN | select.EPOLLONESHOT, os.pipe())
def show(): print(*sorted(names[number] for number, _ in e.poll(0)))
ready(); input()
show(); os.close(fired); os.write(seen, b'x'); show())"),
            "armed level new\nlevel seen\n");
}

TEST(Edges, NoneIsRepeatedInARankThatStaysAlthoughThatIsAccepted) {
  for (const std::string reported :
       {"a, b = socket.socketpair(type=socket.SOCK_DGRAM); b.send(b'x'); e.register(a, edge)",
        "a, b = socket.socketpair(type=socket.SOCK_DGRAM); b.send(b'x'); e.register(b, edge | 4)",
        "t = c.timerfd_create(1, 0); c.timerfd_settime(t, 0, struct.pack('4q', 0, 0, 0, 1), None)\n"
        "e.register(t, edge); select.select([t], [], [])",
        "c.epoll_ctl(e.fileno(), 1, filled(), struct.pack('=IQ', edge, new))",
        "i = select.epoll(); i.register(filled(), edge); e.register(i, edge)"}) {
    Hosted hosted = python(R"(
import struct
c, e, edge = ctypes.CDLL(None), select.epoll(), select.EPOLLIN | select.EPOLLET
def filled(): r, w = os.pipe(); os.write(w, b'x'); return r
new, news = os.pipe(); e.register(new, edge)
)" + reported + R"(
e.poll(); os.write(news, b'x'); ready(); input()
print(len(e.poll(0))))");
    Checkpointer aborted(*hosted.process, {{"epoll-events"}});
    must(aborted.try_capture());
    must(aborted.freeze());
    aborted.thaw();
    EXPECT_EQ(finish(hosted), "1\n") << reported;
  }
}

TEST(Edges, WatchedDatagramsMoveUnlessOneIsEmpty) {
  Hosted hosted = python(R"(
a, b = socket.socketpair(type=socket.SOCK_DGRAM); e = select.epoll()
e.register(a, select.EPOLLIN | select.EPOLLET)
for data in b'', b'one', b'2' * 70000, b'three': b.send(data)
ready(); input(); print(a.recv(9), flush=True); input()
print(a.recv(9), len(a.recv(99999)), a.recv(9)))");
  for (int look = 0; look < 2; ++look) {
    EXPECT_THAT(error_of(Checkpointer(*hosted.process, {{"epoll-events"}}).freeze()),
                HasSubstr("an empty datagram"));
  }
  must(write_all(hosted.input.get(), as_bytes("\n")));
  EXPECT_EQ(hosted.read_line(), "b''");
  Move attempt(hosted, {{"epoll-events"}});
  must(attempt.copy(Route()));
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "b'one' 70000 b'three'\n");
}

const std::string watching = R"(
import struct
c = ctypes.CDLL(None); events = c.inotify_init1(os.O_NONBLOCK); created, opened = 0x100, 0x20
def watch(path, mask): return c.inotify_add_watch(events, path.encode(), mask)
def show():
  data = os.read(events, 4096)
  print(*[(wd, mask, name.strip(b'\0')) for wd, mask, name in struct.iter_unpack('iI8x16s', data)])
)";

TEST(Inotify, WatchesKeepTheirNumbersAndMasksAndFollowARename) {
  const TemporaryDirectory directory;
  Hosted hosted = python(watching + fmt::format("os.chdir('{}')", directory.path) + R"(
for name in 'abc': os.mkdir(name); watch(name, created)
watch('c', created | opened); os.rename('a', 'd')
c.inotify_rm_watch(events, 2); os.read(events, 4096)
ready(); input()
for name in 'dbc': os.open(name + '/x', os.O_CREAT)
show())");
  move(hosted);
  move(hosted);
  EXPECT_EQ(finish(hosted), "(1, 256, b'x') (3, 256, b'x') (3, 32, b'x')\n");
}

TEST(Inotify, AChangeIsReportedWheneverItComesInAMove) {
  const TemporaryDirectory directory;
  Hosted hosted =
      python(watching + fmt::format("os.chdir('{}'); watch('.', created)\n", directory.path) +
             "ready(); input(); show(); input(); show()");
  {
    Move attempt(hosted);
    must(attempt.prepare());
    must(attempt.checkpointer.freeze());
    directory.write("early", "");
    EXPECT_THAT(error_of(Route().copy(attempt.checkpointer, *attempt.restorer)),
                HasSubstr("inotify"));
    attempt.checkpointer.thaw();
  }
  must(write_all(hosted.input.get(), as_bytes("\n")));
  EXPECT_EQ(hosted.read_line(), "(1, 256, b'early')");
  Move attempt(hosted);
  must(attempt.copy(Route()));
  directory.write("late", "");
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "(1, 256, b'late')\n");
}

TEST(Inotify, AnEventThatStaysUnreadIsAnObstacle) {
  Hosted hosted =
      python(watching +
             "os.chdir(os.environ['FERRY_SCRATCH']); watch('.', created); os.mkdir('x')\n"
             "ready(); input(); show()");
  ObstacleCheck check;
  Result<> status;
  for (int run = 0; run < 4 && status; ++run) status = status_of(hosted, check);
  EXPECT_THAT(error_of(status), HasSubstr("inotify"));
  EXPECT_THAT(error_of(Checkpointer(*hosted.process).freeze()), HasSubstr("inotify"));
  EXPECT_EQ(finish(hosted), "(1, 1073742080, b'x')\n");
}

const std::string with_ring = R"(
import struct
c = ctypes.CDLL(None)
def setup(flags):
  global p, ring, words, requests, tail
  p, tail = (ctypes.c_uint * 30)(0, 0, flags, 0, 10), 0
  ring = c.syscall(425, 8, p)
  if ring < 0: return setup(0)
  words = memoryview(mmap.mmap(ring, 4096)).cast('I')
  requests = mmap.mmap(ring, 512, offset=0x10000000)
def enter(count, wait, seconds):
  if not seconds: return c.syscall(426, ring, count, wait, 3, None, None)
  timeout = (ctypes.c_long * 2)(seconds)
  arguments = struct.pack('16xQ', ctypes.addressof(timeout))
  return c.syscall(426, ring, count, wait, 11, arguments, ctypes.c_long(24))
def submit(operation, file=-1, mask=0, wait=1, seconds=0):
  global tail, returned
  slot = 7 - tail % 8 if p[16] else tail % 8
  if p[16]: words[p[16] // 4 + tail % 8] = slot
  struct.pack_into('B3xi20xIQ', requests, 64 * slot, operation, file, mask, 100 + tail)
  words[p[11] // 4] = tail = tail + 1
  returned = enter(1, wait, seconds)
def reap():
  head = words[p[20] // 4]; data = words[p[25] // 4 + 4 * (head % 16)]; words[p[20] // 4] += 1
  return data
)";

void await_ring_wait(const Hosted& hosted) {
  while (!must(read_proc(hosted.process->pid(), "syscall")).starts_with("426 "))
    std::this_thread::yield();
}

TEST(IoUring, AnIdleRingGoesOnWithItsUnreadCompletion) {
  if (!kernel_has_io_uring()) GTEST_SKIP() << "the kernel has no io_uring";
  constexpr int polling_thread = 2;
  constexpr int no_index_array = 1 << 16;
  for (const int flags : {0, polling_thread, no_index_array}) {
    EXPECT_EQ(output_after_moves(with_ring + fmt::format("setup({})", flags) + R"(
for _ in range(21): submit(0); reap()
submit(0); ready(); input()
print(reap()); submit(0); print(reap()))"),
              "121\n122\n");
  }
}

// The request polls standard input, so it completes only when the test says so.
TEST(IoUring, ACallThatSubmitsAndWaitsGoesOnWaiting) {
  if (!kernel_has_io_uring()) GTEST_SKIP() << "the kernel has no io_uring";
  for (const char* call : {"submit(6, 0, 1)", "submit(0); submit(6, 0, 1, 2); reap()",
                           "submit(6, 0, 1, seconds=1000)"}) {
    Hosted hosted = python(with_ring + "setup(0); ready()\n" + call +
                           "\nprint(returned, words[p[21] // 4] == tail, input())");
    await_ring_wait(hosted);
    EXPECT_THAT(error_of(Checkpointer(*hosted.process).try_capture()), HasSubstr("io_uring"));
    EXPECT_EQ(finish(hosted), "1 True \n") << call;
  }
}

TEST(IoUring, AWaitWithATimeoutMovesAndEnds) {
  if (!kernel_has_io_uring()) GTEST_SKIP() << "the kernel has no io_uring";
  EXPECT_EQ(output_after_moves(with_ring + R"(
setup(0); ready(); began = time.monotonic()
print(enter(0, 1, seconds=2), time.monotonic() - began >= 2); input())"),
            "-1 True\n");
}

TEST(IoUring, WhatItCannotKeepIsRefused) {
  if (!kernel_has_io_uring()) GTEST_SKIP() << "the kernel has no io_uring";
  EXPECT_THAT(refusal_of(with_ring + "setup(0); submit(6, os.pipe()[0], 1, 0)"),
              HasSubstr("requests under way"));
  EXPECT_THAT(refusal_of(with_ring +
                         "setup(0); c.syscall(427, ring, 4, struct.pack('i', os.eventfd(0)), 1)"),
              HasSubstr("an eventfd registered"));
  EXPECT_THAT(refusal_of(with_ring + "setup(1 << 10)"), HasSubstr("double size"));
  EXPECT_THAT(refusal_of(with_ring + "setup(1 << 11)"), HasSubstr("double size"));
  EXPECT_THAT(refusal_of(with_ring + "setup(1 << 12)"), HasSubstr("tied to one thread"));
  EXPECT_THAT(refusal_of(with_ring +
                         "setup(0); c.syscall(427, ring, 20, struct.pack('iIQ', -1, 0, ring), 1)"),
              HasSubstr("registered the descriptor"));
  EXPECT_THAT(
      refusal_of(with_ring + "setup(0); m = mmap.mmap(-1, 4096)\n"
                             "at = ctypes.addressof(ctypes.c_char.from_buffer(m))\n"
                             "c.syscall(427, ring, 22, struct.pack('QIH26x', at, 1, 77), 1)"),
      HasSubstr("provided buffers"));
}

TEST(IoUring, ARegisteredEventfdShowsInTheStatus) {
  if (!kernel_has_io_uring()) GTEST_SKIP() << "the kernel has no io_uring";
  const Hosted hosted = python(with_ring + R"(
setup(0); c.syscall(427, ring, 4, struct.pack('i', os.eventfd(0)), 1); ready(); input())");
  ObstacleCheck check;
  EXPECT_THAT(error_of(status_of(hosted, check)), HasSubstr("an eventfd registered"));
}

TEST(Connections, AreRefusedByTheirPeersOrResetIfThatIsAccepted) {
  const TemporaryDirectory directory;
  Hosted server = python(fmt::format(R"(
t = socket.create_server(('127.0.0.1', 0)); u = socket.create_server('{}/s', family=socket.AF_UNIX)
ready(); print(t.getsockname()[1]); input())",
                                     directory.path));
  const std::string port = server.read_line();
  for (const auto& [peer, name] : std::map<std::string, std::string>{
           {fmt::format("socket.AF_INET, ('127.0.0.1', {})", port), "to 127.0.0.1 port " + port},
           {fmt::format("socket.AF_UNIX, '{}/s'", directory.path),
            "to " + directory.path + "/s"}}) {
    Hosted hosted = python("family, peer = " + peer + R"(
s = socket.socket(family); s.connect(peer); ready(); input()
try: s.recv(1)
except ConnectionResetError: print('reset', s.family == family, s.recv(1)))");
    const Result<Manifest> refused = Checkpointer(*hosted.process).inspect();
    EXPECT_THAT(error_of(refused),
                testing::AllOf(HasSubstr(name), HasSubstr("--accept connections")));
    {
      Move attempt(hosted, {{"connections"}});
      must(attempt.copy(Route()));
      must(attempt.commit());
    }
    move(hosted);
    EXPECT_EQ(finish(hosted), "reset True b''\n");
  }
}

TEST(Sockets, KeepTheirOptions) {
  Hosted hosted = python(R"(
from socket import *
kept = []
def keep(s, *options):
  for level, name, value in options: s.setsockopt(level, name, value); kept.append((s, level, name))
  return s
keep(socket(type=SOCK_DGRAM), (SOL_IP, IP_TTL, 7), (SOL_IP, IP_TOS, 16), (SOL_SOCKET, SO_PRIORITY, 0),
     (SOL_IP, IP_MULTICAST_TTL, 5), (SOL_UDP, 103, 1200)).connect(('127.0.0.1', 9))
with create_server(('127.0.0.1', 0)) as server:
  keep(socket(), (SOL_TCP, TCP_NODELAY, 1), (SOL_TCP, TCP_KEEPIDLE, 44)).connect(server.getsockname())
a, b = socketpair(); keep(a, (SOL_SOCKET, SO_RCVLOWAT, 3), (SOL_SOCKET, SO_RCVBUF, 5000))
keep(create_server(os.environ['FERRY_SCRATCH'] + '/s', family=AF_UNIX), (SOL_SOCKET, SO_PASSCRED, 1))
ready(); input()
print(*[s.getsockopt(level, name) for s, level, name in kept]))");
  Move attempt(hosted, {{"connections"}});
  must(attempt.copy(Route()));
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "7 16 0 5 1200 1 44 3 10000 1\n");
}

TEST(Sockets, WhatCannotBeReadIsRefused) {
  EXPECT_THAT(refusal_of(R"(
import struct
a, b = socket.socketpair(); drop_all = ctypes.c_uint64(6)
a.setsockopt(socket.SOL_SOCKET, 26, struct.pack('HP', 1, ctypes.addressof(drop_all))))"),
              HasSubstr("has a filter"));
  EXPECT_THAT(refusal_of("a, b = socket.socketpair()\n"
                         "a.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1); b.send(b'x')"),
              HasSubstr("credentials on their way"));
}

TEST(Connections, AnUnreadErrorIsKeptOrRefused) {
  EXPECT_EQ(output_after_moves(R"(
with socket.socket() as closed:
  closed.bind(('127.0.0.1', 0)); s = socket.socket(); s.setblocking(False)
  s.connect_ex(closed.getsockname()); select.select([s], [], [])
ready(); input()
print(s.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)))"),
            fmt::format("{}\n", ECONNREFUSED));
  EXPECT_THAT(refusal_of(R"(
with socket.create_server(('127.0.0.1', 0)) as server:
  s = socket.create_connection(server.getsockname()); server.accept()[0].close()
s.recv(1); s.send(b'leads to EPIPE'); p = select.poll(); p.register(s, 0); p.poll())"),
              HasSubstr("an unread error"));
}

TEST(JavaCounters, StayLockedThroughTheirMapping) {
  EXPECT_EQ(output_after_moves(R"(
os.chdir(os.environ['FERRY_SCRATCH']); os.mkdir('hsperfdata_user'); path = 'hsperfdata_user/1'
with open(path, 'w+') as f:
  f.truncate(4096); fcntl.flock(f, fcntl.LOCK_EX); ctypes.CDLL(None).mmap(None, 4096, 3, 1, f.fileno(), None)
ready(); input()
try: fcntl.flock(open(path), fcntl.LOCK_SH | fcntl.LOCK_NB)
except BlockingIOError: print('locked'))"),
            "locked\n");
}

}  // namespace
}  // namespace ferry::image
