// Moves and aborts as a whole. tests/programs/state has a program for each kind of state.
#include <sys/syscall.h>
#include <sys/wait.h>

#include <thread>

#include "image/file_ids/guest_state.h"
#include "image/proc.h"
#include "image/threads/trampoline.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

// Checks itself all the time, so that it can be frozen anywhere.
const std::string busy_script = R"(
import hashlib
data = os.urandom(8 << 20)
digest = hashlib.md5(data).digest()
identity = os.getpid(), socket.gethostname(), os.getcwd(), os.readlink('/proc/self/exe')
running = True
def spin():
    own, last = threading.get_native_id(), 0
    while running:
        now = time.monotonic()
        assert now >= last and int(os.readlink('/proc/thread-self').split('/')[-1]) == own
        last = now
threads = [threading.Thread(target=spin) for _ in range(2)]
for thread in threads: thread.start()
ready(); input()
running = False
for thread in threads: thread.join()
assert identity == (os.getpid(), socket.gethostname(), os.getcwd(), os.readlink('/proc/self/exe'))
print(hashlib.md5(data).digest() == digest)
)";

TEST(Transfer, ManyMovesChangeNothing) {
  Hosted hosted = python(busy_script);
  for (int moves = 0; moves < 20; ++moves) move(hosted, Route(1 + moves % 3));
  EXPECT_EQ(finish(hosted), "True\n");
  EXPECT_EQ(hosted.wait(), 0);
}

TEST(Transfer, AbortAfterTheCopyLeavesNoTrace) {
  Hosted hosted = python(busy_script);
  for (int aborts = 0; aborts < 5; ++aborts) {
    Move attempt(hosted);
    Route route;
    must(attempt.copy(route));
    attempt.restorer.reset();
    attempt.checkpointer.thaw();
    EXPECT_EQ(must(read_to_end(attempt.destination.output.get())), "");
  }
  EXPECT_EQ(finish(hosted), "True\n");
}

TEST(Transfer, EmptyDatagramSurvivesAnAbortAndThenAMove) {
  Hosted hosted = python(R"(
near, far = socket.socketpair(type=socket.SOCK_DGRAM)
for message in b'a', b'', b'b': near.send(message)
ready(); input()
print([far.recv(9, socket.MSG_DONTWAIT) for _ in range(3)]))");
  Checkpointer aborted(*hosted.process);
  must(aborted.freeze());
  aborted.thaw();
  move(hosted);
  EXPECT_EQ(finish(hosted), "[b'a', b'', b'b']\n");
}

TEST(Transfer, FlippedBitIsNoticedWhereverItIs) {
  Hosted hosted = python(busy_script);
  for (std::uint64_t position = 1; position < 8 * mebibyte; position *= 5) {
    Move attempt(hosted);
    Route route;
    route.first().flip_at = position;
    EXPECT_THAT(error_of(attempt.copy(route)), HasSubstr("damaged")) << position;
    attempt.checkpointer.thaw();
  }
  EXPECT_EQ(finish(hosted), "True\n");
}

TEST(Transfer, FrozenProcessDiesUnlessThawed) {
  Hosted hosted = python(busy_script);
  must(Checkpointer(*hosted.process).freeze());
  EXPECT_EQ(hosted.wait(), SIGKILL);
}

TEST(Transfer, DeathWhileFrozenIsNoticed) {
  Hosted hosted = python(busy_script);
  Move attempt(hosted);
  must(attempt.prepare());
  must(attempt.checkpointer.freeze());
  kill(hosted.process->pid(), SIGKILL);
  EXPECT_EQ(hosted.wait(), SIGKILL);
  EXPECT_FALSE(Route().copy(attempt.checkpointer, *attempt.restorer));
  attempt.checkpointer.thaw();
}

TEST(Transfer, UntouchedAndZeroPagesStayBehind) {
  Hosted hosted = python(R"(
memory = mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE)
memory[:64 << 20] = bytes(64 << 20)
memory[-1] = 7
ready(); input()
print(memory[0], memory[-1]))");
  Move attempt(hosted);
  Route route;
  must(attempt.copy(route));
  must(attempt.commit());
  EXPECT_LT(route.first().written, 20 * mebibyte);
  EXPECT_EQ(finish(hosted), "0 7\n");
}

void await_in_status(int pid, std::string_view text) {
  await_in(fmt::format("/proc/{}/status", pid), text);
}

// The kernel then carries the call on as restart_syscall, which no other process can.
TEST(Transfer, SleepSurvivesThatWasStoppedAndContinued) {
  Hosted hosted = python(R"(
wanted = (ctypes.c_int * 2)(0, select.POLLIN)
poll = ctypes.CDLL(None).poll
ready(); print(poll(wanted, 1, 600_000)))");
  for (int moves = 0; moves < 2; ++moves) {
    const int pid = hosted.process->pid();
    await_in_status(pid, "(sleeping)");
    kill(pid, SIGSTOP);
    await_in_status(pid, "(stopped)");
    kill(pid, SIGCONT);
    await_in_status(pid, "(sleeping)");
    move(hosted);
  }
  EXPECT_EQ(finish(hosted), "1\n");
}

// The stub's record of the deadline is all that can be seen of it without waiting that long.
TEST(Transfer, FirstMoveKnowsHowLongAThreadHasSlept) {
  if (!std::filesystem::exists("/proc/self/sched")) GTEST_SKIP() << "this kernel does not tell";
  const Instant started = Clock::now();
  Hosted hosted = python("usleep = ctypes.CDLL(None).usleep\nready(); usleep(600_000_000)");
  const int pid = hosted.process->pid();
  await_in(fmt::format("/proc/{}/syscall", pid), fmt::format("{} ", SYS_clock_nanosleep));
  const Instant asleep_by = Clock::now();
  usleep(1'000'000);
  move(hosted);
  const std::string call = fmt::format("/proc/{}/syscall", hosted.process->pid());
  await_in(call, fmt::format(" {:#x}\n", stub::after_trampoline_call));
  const Trampoline trampoline =
      must(must(RemoteMemory::open(hosted.process->pid())).load<Trampoline>(trampoline_records));
  EXPECT_LT(trampoline.deadline, (asleep_by + 600s + 900ms).time_since_epoch());
  EXPECT_GE(trampoline.deadline, (started + 600s).time_since_epoch());
}

TEST(Transfer, PausedProcessStaysPausedAfterAnAbort) {
  Hosted hosted = python(busy_script);
  const int pid = hosted.process->pid();
  kill(pid, SIGSTOP);
  await_in_status(pid, "(stopped)");
  Checkpointer checkpointer(*hosted.process);
  must(checkpointer.freeze());
  checkpointer.thaw();
  await_in_status(pid, "(stopped)");
  kill(pid, SIGCONT);
  EXPECT_EQ(finish(hosted), "True\n");
}

// Some of the pauses find its thread in the kernel's code for the clock, which it must first leave.
TEST(Transfer, ProcessThatWasPausedWhileReadingTheClockIsFrozen) {
  Hosted hosted = python(R"(
import collections, time
ready()
collections.deque(iter(time.monotonic, None), 0))");
  const int pid = hosted.process->pid();
  Checkpointer checkpointer(*hosted.process);
  for (int pause = 0; pause < 40; ++pause) {
    kill(pid, SIGSTOP);
    await_in_status(pid, "(stopped)");
    must(checkpointer.freeze());
    checkpointer.thaw();
    await_in_status(pid, "(stopped)");
    kill(pid, SIGCONT);
    await_in_status(pid, "(running)");
  }
}

TEST(Transfer, ProcessIsFrozenWhileAnotherKeepsQueueingSignals) {
  Hosted hosted = python(R"(
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN + 2])
ready(); input())");
  const auto send = [pid = hosted.process->pid()] { return sigqueue(pid, SIGRTMIN + 2, {}); };
  for (int backlog = 0; backlog < 3000; ++backlog) ASSERT_EQ(send(), 0);
  const std::jthread sender([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && send() == 0) std::this_thread::sleep_for(2ms);
  });
  Checkpointer checkpointer(*hosted.process);
  EXPECT_TRUE(checkpointer.freeze());
}

TEST(Transfer, MovedProcessHasTheCapabilitiesThatItHad) {
  Hosted hosted = python(R"(
def capabilities(): return [line for line in open('/proc/self/status') if line.startswith('CapPrm')]
before = capabilities()
ready(); input()
print(capabilities() == before))");
  move(hosted);
  EXPECT_EQ(finish(hosted), "True\n");
}

}  // namespace
}  // namespace ferry::image
