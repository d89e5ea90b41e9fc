// The short way through smaps must tell what the long one does.
#include "image/precopy/smaps_cursors.h"

#include "image/precopy/dirty_tracker.h"
#include "image/proc.h"
#include "image/process_state.h"
#include "image/trace/tracer.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

// Three large mappings, of which two touch, and a small one.
const std::string smaps_script = R"(
M, base = 1 << 20, 0x3000_0000_0000
def call(name, *words): getattr(ctypes.CDLL(None), name)(*map(ctypes.c_long, words))
def fill(at, size): call('mmap', base + at, size, 3, 0x32, -1, 0); ctypes.memset(base + at, 1, size)
def advise(at, size, advice): call('madvise', base + at, size, advice)
fill(0, 16 * M); advise(8 * M, 8 * M, mmap.MADV_DONTDUMP); fill(20 * M, M); fill(32 * M, 8 * M)
ready()
for line in sys.stdin: exec(line); print()
)";
constexpr Range all{0x3000'0000'0000, 40 * mebibyte};

std::vector<std::string> shapes_in(const std::string& smaps) {
  std::vector<std::string> shapes;
  for (const std::string_view line : lines_of(smaps)) {
    if (line.starts_with("VmFlags") || std::isupper(line[0]) == 0) shapes.emplace_back(line);
  }
  return shapes;
}

class ProcessWithCursors : public testing::Test {
 protected:
  void SetUp() override {
    if (!kernel_has_dirty_tracking()) GTEST_SKIP() << "the kernel has no dirty tracking";
    Tracee tracee(pid, must(RemoteMemory::open(pid)));
    tracker = Tracer().run([&] {
      must(tracee.stop().and_then([&] { return tracee.plant_stub(); }));
      auto started = DirtyTracker::start(tracee, hosted.process->state().kept->pidfd(), {all});
      must(tracee.let_go());
      return started;
    });
    ASSERT_TRUE(tracker) << tracker.error().message;
  }

  void run(const std::string& change) const {
    must(write_all(hosted.input.get(), as_bytes(change + "\n")));
    EXPECT_EQ(hosted.read_line(), "");
  }

  // The long way comes first, and must be the same afterwards: no mapping may stay split.
  std::optional<std::string> read_after(const std::string& change) {
    SmapsCursors smaps_cursors(pid, {all}, {});
    run(change);
    await_in(proc_path(pid, "syscall"), "0 0x0 ");
    const auto expected = shapes_in(must(read_proc(pid, "smaps")));
    std::optional<std::string> smaps =
        smaps_cursors.read_smaps(std::bind_front(&DirtyTracker::with_split_off, &*tracker));
    EXPECT_EQ(shapes_in(must(read_proc(pid, "smaps"))), expected) << change;
    EXPECT_EQ(smaps.has_value() ? shapes_in(*smaps) : expected, expected) << change;
    return smaps;
  }

  Hosted hosted = python(smaps_script);
  int pid = hosted.process->pid();
  Result<DirtyTracker> tracker = fail("not started");
};

TEST_F(ProcessWithCursors, TrackerReportsOnlyWrittenPagesAsDirty) {
  const Range tracked{all.start, 8 * mebibyte};
  must(tracker->protect(tracked));
  run("ctypes.memset(base + M, 2, 2 * 4096)");
  const Ranges dirty = difference({tracked}, tracker->unwritten({tracked}));
  ASSERT_EQ(dirty.size(), 1);
  EXPECT_EQ(dirty.front().start, all.start + mebibyte);
  EXPECT_EQ(dirty.front().size, 2 * page_bytes);
}

TEST_F(ProcessWithCursors, ShowsLateAdviceWithoutCountingPages) {
  const auto smaps = read_after(
      "advise(0, 8 * M, 18); advise(8 * M, 8 * M, mmap.MADV_DONTFORK); advise(20 * M, M, 18); "
      "advise(32 * M, 8 * M, mmap.MADV_RANDOM)");
  ASSERT_TRUE(smaps);
  EXPECT_THAT(*smaps, testing::Not(testing::ContainsRegex("Rss: *8192 kB")));
}

TEST_F(ProcessWithCursors, IsNotMisledByMappingsThatChanged) {
  for (const char* change : {"fill(16 * M, M)", "advise(33 * M, M, 18)", "fill(8 * M, 8 * M)",
                             "call('munmap', base, 8 * M)", "fill(0, 40 * M)"}) {
    read_after(change);
  }
}

}  // namespace
}  // namespace ferry::image
