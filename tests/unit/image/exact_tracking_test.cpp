// The freeze does not read a page that is exactly tracked. So every way to change one is tried
// here, and the moved memory is compared with the frozen process's, byte for byte.
#include <sys/uio.h>

#include <random>

#include "image/trace/remote_memory.h"
#include "unit/image/memory_scripts.h"

namespace ferry::image {
namespace {

constexpr Range arena{0x3000'0000'0000, 48 * mebibyte};
constexpr auto exact = Checkpointer::Tracking::if_possible;

// Answers each line of its input with that expression's value. change() makes a random change.
//
// A fixed buffer of io_uring stands in for a card's: the kernel pins it, and fills it without a
// fault. Only a child keeps the ring, so nothing in the process tells of the pin.
const std::string tracked_script = R"(
import random, resource, struct
NUMBERS.update(ring_setup=425, ring_enter=426, ring_register=427, vm_write=311, munlock=150)
FREE, DONTFORK, DOFORK, MERGEABLE, HUGE, WIPE, KEEP, PAGEOUT, COLLAPSE = 8, 10, 11, 12, 14, 18, 19, 21, 25
SIZE = 48 * M
def store(at, size): ctypes.memmove(at, os.urandom(size), size)
allocate(BASE, SIZE)
call('madvise', BASE + 32 * M, 16 * M, HUGE)
store(BASE, SIZE)

def make_ring(at, size):
    layout = ctypes.create_string_buffer(120)
    ring = call('ring_setup', 1, layout)
    assert call('ring_register', ring, 0, struct.pack('QQ', at, size), 1) == 0
    return ring, struct.unpack_from('I', layout, 44)[0]
def fill_through(ring, tail, at, size):
    with open('/dev/urandom') as source, mmap.mmap(ring, PAGE) as queue, \
         mmap.mmap(ring, 64, offset=0x10000000) as request:
        struct.pack_into('BBHiQQI', request, 0, 4, 0, 0, source.fileno(), 0, at, size)
        queue[tail] = 1
        assert call('ring_enter', ring, 1, 1, 1, 0, 0) == 1
    os.close(ring)
devices = []
def pin(at, size):
    ring, tail = make_ring(at, size := min(size, 16 * PAGE))
    order, giver = os.pipe()
    if (child := os.fork()) == 0:
        os.read(order, 1)
        fill_through(ring, tail, at, size)
        os._exit(0)
    os.close(ring), os.close(order)
    devices.append((child, giver))
def dma(*_):
    if not devices: return
    child, giver = devices.pop(random.randrange(len(devices)))
    os.write(giver, b'!'), os.close(giver)
    assert os.waitpid(child, 0)[1] == 0
def end_pins():
    while devices: dma()

def poke(at, size): store(at + random.randrange(size), 1)
def clear(at, size): ctypes.memset(at, 0, size)
def drop(at, size): call('madvise', at, size, mmap.MADV_DONTNEED)
def drop_and_read(at, size): drop(at, size), ctypes.string_at(at, size)
def free(at, size):
    call('madvise', at, size, FREE), call('madvise', at, size, PAGEOUT)
    for page in range(at, at + size, PAGE):  # the kernel must not take the rest later
        if not holds(page, PAGE, 0): ctypes.memmove(page, ctypes.string_at(page, 1), 1)
def guard(at, size): call('madvise', at, size, 102), call('madvise', at, size, 103)
def replace(at, size): allocate(at, size), poke(at, size)
def relocate(old, size, new, flags=3): return call('mremap', old, size, size, flags, new) == new
def exchange(at, size):
    other = BASE + (at - BASE + 8 * M) % (16 * M)
    if abs(at - other) < size or not relocate(at, size, BASE - 8 * M): return
    assert relocate(BASE - 8 * M, size, other if relocate(other, size, at) else at)
def change_elsewhere(at, size):
    if relocate(at, size, BASE - 8 * M): poke(BASE - 8 * M, size), relocate(BASE - 8 * M, size, at)
def take_pages(at, size): relocate(at, size, BASE - 8 * M, 7), call('munmap', BASE - 8 * M, size)
def force(at, size):
    call('mprotect', at, size, random.choice([0, 1]))
    with open('/proc/self/mem', 'r+b') as memory:
        os.pwrite(memory.fileno(), os.urandom(2), at + random.randrange(size - 1))
    call('mprotect', at, size, 3)
def from_child(at, size):
    if (child := os.fork()) == 0:
        data = ctypes.create_string_buffer(os.urandom(8))
        call('vm_write', os.getppid(), struct.pack('QQ', ctypes.addressof(data), 8), 1,
             struct.pack('QQ', at + size - 8, 8), 1, 0)
        os._exit(0)
    os.waitpid(child, 0)
def read_file(at, size):
    with open('/dev/urandom', 'rb', 0) as file: file.readinto((ctypes.c_char * 9).from_address(at))
def lock(at, size): call('mlock', at, size), poke(at, size), call('munlock', at, size)
def advise(at, size): call('madvise', at, size, random.choice([PAGEOUT, COLLAPSE]))
def advise_third(at, size):
    call('madvise', at - (at - BASE) % (16 * M), 16 * M, random.choice([DONTFORK, DOFORK, WIPE, KEEP, MERGEABLE]))

gentle = [poke, poke, store, clear, drop, drop_and_read, free, force, from_child, read_file, lock, advise, pin, pin, dma]
def change(kinds):
    unit, count = random.choice([(PAGE, 1), (PAGE, 5), (PAGE, 5), (PAGE, 70), (2 * M, 1)])
    size = unit * random.randint(1, count)
    (kind := random.choice(kinds))(BASE + random.randrange(0, SIZE - size + 1, unit), size)
    return kind.__name__
ready()
for line in sys.stdin: print(eval(line))
)";

Bytes contents_of_arena(int pid) {
  Bytes bytes(arena.size);
  must(must(RemoteMemory::open(pid)).read(arena.start, bytes));
  return bytes;
}

class ExactTracking : public testing::Test {
 protected:
  void SetUp() override {
    if (!kernel_has_dirty_tracking() || !kernel_has_io_uring())
      GTEST_SKIP() << "the kernel tracks no writes, or has no io_uring";
  }

  std::string ask(const std::string& expression) const {
    must(write_all(hosted.input.get(), as_bytes(expression + "\n")));
    const std::string answer = hosted.read_line();
    if (answer.starts_with("Traceback"))
      throw std::runtime_error(must(read_to_end(hosted.output.get())));
    return answer;
  }

  // The process evaluates `first` before any page is protected. `in_rounds` precedes each later
  // write of the pre-copy. Returns how much was exactly tracked at the end of the pre-copy.
  std::uint64_t move_and_compare(
      std::string first, const std::function<void()>& before_freeze,
      const std::function<void()>& in_rounds = [] {}) {
    bool is_ahead = true;
    const auto meddle = [&] {
      if (!first.empty()) ask(std::exchange(first, {}));
      if (is_ahead) in_rounds();
    };
    Route route;
    route.sending.front() = std::make_unique<Meddler>(std::move(route.sending.front()), meddle, 1);
    Move attempt(hosted);
    attempt.chases = chases;
    attempt.copy_ahead(route, exact, [&] {
      is_ahead = false;
      before_freeze();
    });
    const Bytes frozen = contents_of_arena(hosted.process->pid());
    must(attempt.commit());
    const Bytes moved = contents_of_arena(hosted.process->pid());
    EXPECT_TRUE(frozen == moved) << "they differ from offset "
                                 << std::ranges::mismatch(frozen, moved).in1 - frozen.begin();
    return attempt.unchanged_bytes;
  }

  std::uint64_t precopy_and_abort() {
    Move attempt(hosted);
    attempt.copy_ahead(Route(), exact, [] {});
    attempt.checkpointer.thaw();
    return attempt.unchanged_bytes;
  }

  Hosted hosted = memory_script(tracked_script);
  bool chases = false;
};

class GeneratedChanges : public ExactTracking, public testing::WithParamInterface<int> {
 protected:
  std::uint64_t move_amid_changes();
};

// FERRY_TRACKING_SEEDS asks for more.
int seed_count() {
  const char* const text = std::getenv("FERRY_TRACKING_SEEDS");
  return text != nullptr ? std::stoi(text) : 8;
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedChanges, testing::Range(0, seed_count()));

// A change to the mappings can cost a part of them its pre-copy, so only odd seeds make those.
std::uint64_t GeneratedChanges::move_amid_changes() {
  std::mt19937 random(GetParam());
  ask(fmt::format("random.seed({}), change([advise_third])", GetParam()));
  const std::string change =
      GetParam() % 2 == 0
          ? "change(gentle)"
          : "change(gentle + [replace, exchange, change_elsewhere, take_pages, guard])";
  return move_and_compare(
      "[change([pin]) for _ in range(6)]",
      [&] { ask(fmt::format("[{} for _ in range(12)], end_pins()", change)); },
      [&] {
        if (random() % 16 == 0) ask(change);
      });
}

TEST_P(GeneratedChanges, AllArrive) {
  EXPECT_GT(move_amid_changes(), 4 * mebibyte);
}

// Its samples miss most of these changes, so only the digests in the freeze find them.
TEST_P(GeneratedChanges, AllArriveAfterAChase) {
  chases = true;
  move_amid_changes();
}

// The chase may leave 12 MiB of the 48. Each change costs one page more.
TEST_F(ExactTracking, FreezeAfterAChaseSendsLittleAndLeavesNoTrace) {
  const std::string traces =
      "os.listdir('/proc/self/task'), open('/proc/self/maps').read().count('r-xp')";
  precopy_and_abort();  // the first stop leaves a page of ferry's code
  const std::string before = ask(traces);
  Move attempt(hosted);
  attempt.chases = true;
  const auto poke = [&] { ask("[store(BASE + at * M + 99, 1) for at in range(48)]"); };
  EXPECT_LT(attempt.copy_ahead(Route(), exact, poke), 28 * mebibyte);
  attempt.checkpointer.thaw();
  EXPECT_EQ(ask(traces), before);
}

TEST_F(ExactTracking, FindsOldPinsInEveryKindOfMemory) {
  ask("call('madvise', BASE, 2 * M, DONTFORK), call('madvise', BASE + 2 * M, 2 * M, WIPE)");
  const std::string pins =
      "[pin(BASE + at, PAGE) for at in (M, 3 * M, 4 * M, 20 * M, 32 * M - PAGE, 41 * M)]";
  EXPECT_GT(move_and_compare(pins, [&] { ask("end_pins()"); }), 40 * mebibyte);
}

TEST_F(ExactTracking, LeavesAProcessWithAsynchronousIoToTheDigests) {
  EXPECT_EQ(move_and_compare("(own := make_ring(BASE + 9 * M, PAGE))",
                             [&] { ask("fill_through(*own, BASE + 9 * M, PAGE)"); }),
            0U);
}

// The kernel pins the target, and then waits for the page that is to be copied.
TEST_F(ExactTracking, FindsAWriteOfAnOutsiderThatLastsThroughThePrecopy) {
  Fd faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
  if (!faults) GTEST_SKIP() << "only root may hold up the kernel's own faults";
  void* const zeros =
      mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  uffdio_api version{.api = UFFD_API};
  uffdio_register missing{{reinterpret_cast<Address>(zeros), page_bytes},
                          UFFDIO_REGISTER_MODE_MISSING};
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_API, &version), 0);
  ASSERT_EQ(ioctl(faults.get(), UFFDIO_REGISTER, &missing), 0);
  auto written = std::async(std::launch::async, [&] {
    const iovec from{zeros, 64};
    const iovec to{reinterpret_cast<void*>(arena.start + 9 * mebibyte), 64};
    return process_vm_writev(hosted.process->pid(), &from, 1, &to, 1, 0);
  });
  Fd holding = std::move(faults);  // an exception closes it before the writer is awaited
  await_readable(holding.get());
  const auto finish_write = [&] {
    holding.reset();
    EXPECT_EQ(written.get(), 64);
  };
  EXPECT_GT(move_and_compare("", finish_write), 47 * mebibyte);
  munmap(zeros, page_bytes);
}

// An untouched mapping that is moved beside a tracked one joins it, and ends the tracking of both.
// A page then looks protected even after a write. Only the probe's fork makes it fault again.
TEST_F(ExactTracking, TrustsNoProtectionThatAnEarlierPrecopyHasLeft) {
  ask("allocate(BASE + SIZE, 2 * M)");
  {
    Move attempt(hosted);
    attempt.copy_ahead(Route(), exact, [&] {
      EXPECT_EQ(ask("relocate(BASE + SIZE, 2 * M, BASE - 2 * M)"), "True");
    });
    attempt.checkpointer.thaw();
  }
  ask("store(BASE, SIZE)");
  move_and_compare("", [&] { ask("store(BASE + 9 * M, 64)"); });
}

// The sparse memory takes several children.
TEST_F(ExactTracking, LeavesNoTraceOfItsChildren) {
  ask("signal.signal(signal.SIGCHLD, lambda *_: print('SIGCHLD'))");
  ask("allocate(BASE + 64 * M, 400 * M), [fill(BASE + at * M, PAGE) for at in range(64, 464)]");
  ask("call('madvise', BASE, 2 * M, DONTFORK), call('madvise', BASE + 2 * M, 2 * M, WIPE)");
  const std::string traces =
      "resource.getrusage(resource.RUSAGE_CHILDREN), open('/proc/sys/kernel/ns_last_pid').read(), "
      "open('/proc/thread-self/children').read(), "
      "[line for line in open('/proc/self/status') if line[:6] in ('SigIgn', 'SigCgt', 'ShdPnd')], "
      "[(entry(at)['size'], flags(at)) for at in range(BASE, BASE + SIZE, 2 * M)]";
  const std::string before = ask(traces);
  EXPECT_GT(precopy_and_abort(), 43 * mebibyte);
  EXPECT_EQ(ask(traces), before);
}

TEST_F(ExactTracking, KeepsAZombieAndItsPendingSignal) {
  const std::string end_a_child =
      "os.waitid(os.P_PID, os.fork() or os._exit(7), os.WEXITED | os.WNOWAIT)";
  ask(end_a_child);
  EXPECT_GT(precopy_and_abort(), 47 * mebibyte);
  EXPECT_EQ(ask("os.wait()[1] >> 8"), "7");
  ask("signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])");
  ask(end_a_child);
  precopy_and_abort();
  EXPECT_EQ(ask("signal.SIGCHLD in signal.sigpending(), os.wait()[1] >> 8"), "(True, 7)");
}

}  // namespace
}  // namespace ferry::image
