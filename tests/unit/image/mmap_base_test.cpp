// After a move, new mappings and the heap go where they would have gone, and spare the stack.
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

// The mapping fits no hole.
const std::string mapping_script = R"(
import ctypes, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.sbrk.restype = ctypes.c_long
size = ctypes.c_long(8 << 30)
def next_mapping():
    address = libc.mmap(None, size, 0, 0x22, -1, None)
    libc.munmap(ctypes.c_long(address), size)
    return address
before = next_mapping()
print("ready"); input()
heap_end = libc.sbrk(0)
print(libc.sbrk(1 << 20) == heap_end, abs(next_mapping() - before) < int(sys.argv[1]))
)";

struct Wrapper {
  const char* name;
  const char* wrapper;
  std::uint64_t distance_max = 16 * mebibyte;
};

class NewMappings : public testing::TestWithParam<Wrapper> {};

// A random base for an unlimited stack is drawn again, from at most 16 TiB.
INSTANTIATE_TEST_SUITE_P(
    Wrappers, NewMappings,
    testing::Values(Wrapper{"Random", "exec"}, Wrapper{"Fixed", "exec setarch -R"},
                    Wrapper{"LargeStack", "ulimit -s 100000000; exec"},
                    Wrapper{"UnlimitedStack", "ulimit -s unlimited; exec", std::uint64_t{1} << 44},
                    Wrapper{"FixedUnlimitedStack", "ulimit -s unlimited; exec setarch -R"},
                    Wrapper{"BottomUp", "exec setarch -RL"}),
    [](const auto& test) { return test.param.name; });

TEST_P(NewMappings, GoWhereTheyWouldHaveGone) {
  const auto [name, wrapper, distance_max] = GetParam();
  Hosted hosted = Hosted::shell(
      fmt::format("set -e; {} python3 -uc '{}' {}", wrapper, mapping_script, distance_max));
  ASSERT_EQ(hosted.read_line(), "ready");
  move(hosted);
  move(hosted);
  EXPECT_EQ(finish(hosted), "True True\n");
}

}  // namespace
}  // namespace ferry::image
