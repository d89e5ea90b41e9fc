// Pages that go ahead, and all that can happen to them before the freeze.
#include <regex>

#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using Tracking = Checkpointer::Tracking;

// Runs each line of its input, and prints a digest of its memory after it.
const std::string precopy_script = R"(
import zlib
M = 1 << 20
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
def call(name, *words): return getattr(libc, name)(*map(ctypes.c_long, words))
def map_at(address, size): return call('mmap', address, size, 3, 0x32, -1, 0)
def scribble(address, size): ctypes.memmove(address, os.urandom(size), size)
base, size = 0x3000_0000_0000, 48 * M
scribble(map_at(base, size), size)
def view(): return (ctypes.c_char * size).from_address(base)
ready()
for line in sys.stdin:
    exec(line)
    print(zlib.crc32(view()))
)";

std::string run(const Hosted& hosted, const std::string& line) {
  must(write_all(hosted.input.get(), as_bytes(line + "\n")));
  return hosted.read_line();
}

std::string with_handler(const std::string& change) {
  return fmt::format(
      "signal.signal(signal.SIGUSR1, lambda *_: (exec('''{}''', globals()), "
      "print(zlib.crc32(view()))))",
      change);
}

class Precopy : public testing::TestWithParam<Tracking> {
 protected:
  // Returns the bytes sent in the freeze.
  std::uint64_t move_with(const std::string& change, bool commit = true) {
    run(hosted, with_handler(change));
    Move attempt(hosted);
    std::string digest;
    const std::uint64_t bytes = attempt.copy_ahead(Route(), GetParam(), [&] {
      kill(hosted.process->pid(), SIGUSR1);
      digest = hosted.read_line();
    });
    commit ? must(attempt.commit()) : attempt.checkpointer.thaw();
    EXPECT_THAT(digest, testing::MatchesRegex("[0-9]+")) << change;
    EXPECT_EQ(run(hosted, "pass"), digest) << change;
    return bytes;
  }

  Hosted hosted = python(precopy_script);
};

INSTANTIATE_TEST_SUITE_P(NewAndOldKernels, Precopy,
                         testing::Values(Tracking::if_possible, Tracking::off));

TEST_P(Precopy, PageThatWentAheadBecomesAGuard) {
  run(hosted, "size -= 4096; call('madvise', base + size, 4096, 102)");
  if (!kernel_shows_guards()) GTEST_SKIP() << "the kernel does not show guards";
  move_with("size -= 4096; call('madvise', base + size, 4096, 102)");
  EXPECT_EQ(run(hosted, "print(call('write', os.pipe()[1], base + size, 1))"), "-1");
}

TEST_P(Precopy, UsesDirtyTrackingWhereTheKernelHasIt) {
  Move attempt(hosted);
  attempt.copy_ahead(Route(), GetParam(), [] {});
  attempt.checkpointer.thaw();
  EXPECT_EQ(attempt.dirty_tracking,
            GetParam() == Tracking::if_possible && kernel_has_dirty_tracking());
}

TEST_P(Precopy, FreezeSendsLittleMoreThanWhatChanged) {
  const std::uint64_t bytes = move_with("scribble(base + M, 4 * M)");
  EXPECT_GT(bytes, 4 * mebibyte);
  EXPECT_LT(bytes, 12 * mebibyte);
}

TEST_P(Precopy, NoChangeIsMissed) {
  for (const char* change : {
           "for i in range(0, size, 3 * 4096 + 8): scribble(base + i, 1)",
           "ctypes.memset(base + M, 0, M); call('madvise', base + 3 * M, M, mmap.MADV_DONTNEED)",
           "scribble(map_at(base + 8 * M, 2 * M), M)",
           "call('mremap', base + 20 * M, M, M, 3, base + 30 * M); map_at(base + 20 * M, M)",
           "scribble(base + 12 * M, 9); call('mprotect', base + 12 * M, M, mmap.PROT_READ)",
           "call('munmap', base, M); base += M; scribble(map_at(base + size - M, M), M)",
           "scribble(map_at(base - M, M), M); base -= M",
           "os.preadv(os.open(sys.executable, 0), [memoryview(view())[5 * M:6 * M]], 0)",
       }) {
    move_with(change);
  }
}

// Single bytes, which escape the sample hashes, and few enough for closing rounds.
TEST_P(Precopy, NoChangeDuringTheRoundsIsMissed) {
  run(hosted,
      "import random; "
      "f = lambda: [scribble(base + random.randrange(size), 1) for _ in range(12)]");
  Route route;
  std::string digest;
  bool ahead = true;
  // Python can miss a signal that follows closely on another. So short a line passes for no read.
  route.sending.front() = std::make_unique<Meddler>(std::move(route.sending.front()), [&] {
    if (ahead) digest = run(hosted, "f()");
  });
  Move attempt(hosted);
  attempt.copy_ahead(route, GetParam(), [&] { ahead = false; });
  must(attempt.commit());
  EXPECT_THAT(digest, testing::MatchesRegex("[0-9]+"));
  EXPECT_EQ(run(hosted, "pass"), digest);
}

// A fixed buffer of io_uring stands in for a card's queue: the kernel pins it, and fills it without
// a fault. pin() registers it. dma() reads random bytes into it, and closes the ring. Unlike a
// card, io_uring counts its pages only for a process without CAP_IPC_LOCK.
const std::string pinning_script = R"(exec("""
import struct
def address(buffer): return ctypes.addressof(ctypes.c_char.from_buffer(buffer))
def pin():
    global ring, layout
    layout, buffer = bytearray(120), bytearray(struct.pack('QQ', base + 40 * M, 4096))
    header, capabilities = bytearray(struct.pack('II', 0x20080522, 0)), bytearray(24)
    call('capget', address(header), address(capabilities))
    lowered = bytearray(4) + capabilities[4:]
    call('capset', address(header), address(lowered))
    ring = call('syscall', 425, 1, address(layout))
    call('capset', address(header), address(capabilities))
    assert call('syscall', 427, ring, 0, address(buffer), 1) == 0
def dma():
    source = os.open('/dev/urandom', 0)
    tail = struct.unpack_from('I', layout, 44)[0]
    with mmap.mmap(ring, 4096) as queue, mmap.mmap(ring, 64, offset=0x10000000) as entry:
        struct.pack_into('BBHiQQI', entry, 0, 4, 0, 0, source, 0, base + 40 * M, 4096)
        queue[tail] = 1
        assert call('syscall', 426, ring, 1, 1, 1, 0, 0) == 1
    os.close(ring)
"""))";

TEST_P(Precopy, NoWriteToAPinnedPageIsMissed) {
  if (!kernel_has_io_uring()) GTEST_SKIP() << "the kernel has no io_uring";
  run(hosted, std::regex_replace(pinning_script, std::regex("\n"), "\\n"));
  Route route;
  std::string before;
  const auto pin_once = [&] {
    if (before.empty()) before = run(hosted, "pin()");
  };
  route.sending.front() = std::make_unique<Meddler>(std::move(route.sending.front()), pin_once, 1);
  Move attempt(hosted);
  std::string after;
  attempt.copy_ahead(route, GetParam(), [&] { after = run(hosted, "dma()"); });
  must(attempt.commit());
  EXPECT_NE(after, before);
  EXPECT_EQ(run(hosted, "pass"), after);
}

TEST_P(Precopy, AbortLeavesNothingThatMisleadsTheNextMove) {
  move_with("scribble(base, 9)", false);
  move_with("scribble(base + M, 9)");
}

TEST_P(Precopy, MappingThatGrewIsOneMappingAfterwards) {
  move_with("scribble(map_at(base - M, M), M); scribble(map_at(base + size, M), M)");
  await_in(fmt::format("/proc/{}/maps", hosted.process->pid()), "2ffffff00000-300003100000 ");
}

TEST_P(Precopy, GivesWayToADeadline) {
  Move attempt(hosted);
  EXPECT_GT(attempt.copy_ahead(Route(), GetParam(), [] {}, /*cut_short=*/true), 48 * mebibyte);
  attempt.checkpointer.thaw();
}

}  // namespace
}  // namespace ferry::image
