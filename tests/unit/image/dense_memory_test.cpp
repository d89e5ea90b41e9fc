// Memory without holes arrives on huge pages, and the program sees the mappings that it had.
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/uio.h>

#include <thread>

#include "image/borrow.h"
#include "image/memory/changed_pages.h"
#include "image/memory/huge_page_area.h"
#include "image/memory/page_size_choice.h"
#include "image/trace/calls.h"
#include "image/trace/smaps.h"
#include "unit/image/kernel_features.h"
#include "unit/image/memory_scripts.h"

namespace ferry::image {
namespace {

class DenseMemory : public testing::TestWithParam<Copy> {};
INSTANTIATE_TEST_SUITE_P(Copies, DenseMemory, all_copies, testing::PrintToStringParamName());

TEST_P(DenseMemory, KeepsItsContentsItsMappingAndItsSize) {
  Hosted hosted = memory_script(R"(
import zlib
allocate(BASE + PAGE, 64 * M)
for start, size in (PAGE, 21 * M), (30 * M, 12 * M), (50 * M, 2 * M):
  ctypes.memmove(BASE + start, os.urandom(size), size)
ctypes.memset(BASE + 3 * M, 0, 5 * M)
def look():
  found = entry(BASE + PAGE)
  return found['Rss'], (found['size'], found['flags'], os.listdir('/proc/self/fd'))
def digest(): return zlib.crc32((ctypes.c_char * (64 * M)).from_address(BASE + PAGE))
(used, shape), contents = look(), digest()
ready(); input()
print(look()[0] <= used, look()[1] == shape, digest() == contents)
print(call('mremap', BASE + PAGE, 64 * M, 80 * M, 1) > 0)
)");
  move(hosted, GetParam());
  move(hosted, GetParam());
  EXPECT_EQ(finish(hosted), "True True True\nTrue\n");
}

// Whether later blocks get one depends on how long the first has taken.
TEST(DenseBlocks, TheFirstGetsAHugePage) {
  if (!kernel_moves_huge_pages()) GTEST_SKIP() << "the kernel cannot move huge pages";
  Hosted hosted = memory_script(R"(
allocate(BASE, 8 * M); ready(); input(); print(holds(BASE, 2 * M), entry(BASE)['AnonHugePages'])
)");
  Tracee target(hosted.process->pid(), must(RemoteMemory::open(hosted.process->pid())));
  must(target.stop());
  must(target.plant_stub());
  const Ranges block{{0x3000'0000'0000, huge_page_bytes}};
  const HugePageArea area = must(HugePageArea::map(target, block));
  must(area.scatter(target.memory(), block, Bytes(huge_page_bytes, std::byte{7})));
  if (!area.is_empty()) must(area.move_into_place(target));
  must(target.let_go());
  EXPECT_EQ(finish(hosted), "True 2048\n");
}

TEST_P(DenseMemory, GetsNoHugePagesIfItHasAdviceAgainstThem) {
  Hosted hosted = memory_script(R"(
allocate(BASE, 48 * M); call('madvise', BASE + 24 * M, 24 * M, mmap.MADV_NOHUGEPAGE)
fill(BASE, 48 * M)
ready(); input()
print(holds(BASE, 48 * M), entry(BASE + 24 * M)['AnonHugePages'])
)");
  move(hosted, GetParam());
  EXPECT_EQ(finish(hosted), "True 0\n");
}

TEST_P(DenseMemory, GetsNoHugePagesIfTheProcessHasSwitchedThemOff) {
  Hosted hosted = memory_script(R"(
call('prctl', 41, 1, 0, 0, 0); allocate(BASE, 24 * M); fill(BASE, 24 * M)
by_advice = '[madvise]' in open('/sys/kernel/mm/transparent_hugepage/enabled').read()
ready(); input(); print(by_advice and entry(BASE)['AnonHugePages'] > 0)
)");
  move(hosted, GetParam());
  EXPECT_EQ(finish(hosted), "False\n");
}

TEST(DenseBlocks, MoveWithoutRoomForTwiceTheirAddressSpace) {
  Hosted hosted = memory_script(R"(
allocate(BASE, 200 * M); fill(BASE, 200 * M)
ready(); input(); print(all(holds(BASE + i * M, M) for i in range(200)))
)");
  const std::string status = must(read_proc(hosted.process->pid(), "status"));
  const rlim_t bytes = leading_number(value_after(status, "VmSize:")) * kibibyte + 100 * mebibyte;
  const rlimit limit{bytes, RLIM_INFINITY};
  ASSERT_EQ(prlimit(hosted.process->pid(), RLIMIT_AS, &limit, nullptr), 0);
  Move attempt(hosted);
  must(attempt.prepare());
  ASSERT_EQ(prlimit(attempt.restorer->pid(), RLIMIT_AS, &limit, nullptr), 0);
  must(attempt.checkpointer.freeze());
  must(Route(2).copy(attempt.checkpointer, *attempt.restorer));
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "True\n");
}

TEST(DenseBlocks, LoseThePagesThatAreFreedAfterAPrecopy) {
  for (const bool is_cut_short : {false, true}) {
    Hosted hosted = memory_script(R"(
allocate(BASE, 32 * M); fill(BASE, 32 * M); ctypes.memset(BASE + 3 * M, 0, M)
ready(); input()
for i in range(16): call('madvise', BASE + 2 * i * M + M, M, mmap.MADV_DONTNEED)
ready(); input()
print(entry(BASE)['Rss'] < 24 * 1024, all(holds(BASE + i * M, M, [7, 0][i % 2]) for i in range(32)))
)");
    Move attempt(hosted);
    const auto free_half = [&] {
      must(write_all(hosted.input.get(), as_bytes("\n")));
      hosted.read_line();
    };
    attempt.copy_ahead(Route(2), Checkpointer::Tracking::if_possible, free_half, is_cut_short);
    must(attempt.commit());
    EXPECT_EQ(finish(hosted), "True True\n");
  }
}

Range mapping_with_huge_page_advice(int pid) {
  const std::string smaps = must(read_proc(pid, "smaps"));
  for (const SmapsEntry& entry : parse_smaps(smaps)) {
    if (entry.has("hg")) return entry.range;
  }
  throw std::runtime_error("no mapping has MADV_HUGEPAGE");
}

// A block has small pages and holes if no huge page was free. khugepaged may fill those holes with
// zeros at any moment. Here MADV_COLLAPSE does that, as soon as the first page has moved.
TEST(DenseBlocks, KeepTheirContentsIfTheKernelCollapsesTheAreaMeanwhile) {
  constexpr int collapse = 25;
  const Hosted hosted = memory_script("allocate(BASE, 64 * M); ready(); input()");
  const int pid = hosted.process->pid();
  const Fd pidfd = must(open_pidfd(pid));
  const Fd pagemap = must(open_file(proc_path(pid, "pagemap"), O_RDONLY));
  cpu_set_t one_cpu{};  // so that the moves do not outrun the collapse
  CPU_SET(sched_getcpu(), &one_cpu);
  sched_setaffinity(pid, sizeof one_cpu, &one_cpu);
  Tracee target(pid, must(RemoteMemory::open(pid)));
  must(target.stop());
  must(target.plant_stub());
  for (const Ranges& block : pieces_of({{0x3000'0000'0000, 64 * mebibyte}})) {
    const HugePageArea area = must(HugePageArea::map(target, block));
    if (area.is_empty() || geteuid() != 0) {
      must(target.let_go());
      GTEST_SKIP() << "the kernel needs no area, or only root may collapse it";
    }
    Bytes contents(huge_page_bytes, std::byte{7});
    must(area.scatter(target.memory(), block, contents));
    const Range place = mapping_with_huge_page_advice(pid);
    Calls calls(target);
    for (std::size_t hole = page_bytes; hole < place.size; hole += 2 * page_bytes) {
      calls.add("drop a page", SYS_madvise, place.start + hole, page_bytes, MADV_DONTNEED);
      std::memset(&contents[hole], 0, page_bytes);
    }
    must(calls.run());
    const std::jthread collapser([&](const std::stop_token& stop) {
      sched_setaffinity(0, sizeof one_cpu, &one_cpu);
      setpriority(PRIO_PROCESS, gettid(), -20);
      while (!stop.stop_requested() && must(scan_changed_pages(pagemap.get(), block[0])).empty())
        usleep(20);
      const iovec whole{reinterpret_cast<void*>(place.start), place.size};
      syscall(SYS_process_madvise, pidfd.get(), &whole, 1, collapse, 0);
    });
    must(area.move_into_place(target));
    Bytes moved(huge_page_bytes);
    must(target.memory().gather(block, moved));
    EXPECT_TRUE(moved == contents);
  }
  must(target.let_go());
}

TEST(DenseBlocks, TakeTheSizeOfPageThatIsQuickerToGet) {
  PageSizeChoice choice;
  const auto huge_of_1000 = [&](Duration huge_time, Duration small_time) {
    int count = 0;
    for (int block = 0; block < 1000; ++block) {
      const bool is_huge = choice.next_is_huge();
      choice.note_allocation(is_huge, is_huge ? huge_time : small_time);
      count += is_huge ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(huge_of_1000(200us, 900us), 1000);
  EXPECT_LT(huge_of_1000(5ms, 900us), 50);
  EXPECT_GT(huge_of_1000(5ms, 6ms), 900);
  EXPECT_LT(huge_of_1000(5ms, 900us), 100);
  EXPECT_GT(huge_of_1000(200us, 900us), 700);
}

}  // namespace
}  // namespace ferry::image
