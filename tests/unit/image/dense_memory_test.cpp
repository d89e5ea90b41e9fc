// Memory without holes arrives on huge pages, and the program sees the mappings that it had.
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

TEST_P(DenseMemory, GetsHugePagesUnlessItHasAdviceAgainstThem) {
  if (!kernel_moves_huge_pages()) GTEST_SKIP() << "the kernel cannot move huge pages";
  Hosted hosted = memory_script(R"(
allocate(BASE, 48 * M); call('madvise', BASE + 24 * M, 24 * M, mmap.MADV_NOHUGEPAGE)
fill(BASE, 48 * M)
ready(); input()
print(holds(BASE, 48 * M), entry(BASE)['AnonHugePages'] > 0, entry(BASE + 24 * M)['AnonHugePages'])
)");
  move(hosted, GetParam());
  EXPECT_EQ(finish(hosted), "True True 0\n");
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

}  // namespace
}  // namespace ferry::image
