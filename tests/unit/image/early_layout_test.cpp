#include "image/precopy/early_layout.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace ferry::image {
namespace {

Mapping plain(Address first_page, std::uint64_t pages) {
  return {.range = {first_page * page_bytes, pages * page_bytes},
          .protection = PROT_READ | PROT_WRITE,
          .flags = MAP_PRIVATE,
          .contents = Contents::changed_pages};
}

TEST(EarlyLayout, MappingsThatMergedWhileTheyWereListedComeOnce) {
  const Layout early = early_part_of({{plain(1, 1), plain(4, 2), plain(7, 1), plain(5, 9)}});
  ASSERT_EQ(early.mappings.size(), 2U);
  EXPECT_EQ(early.mappings[0].range.start, 1 * page_bytes);
  EXPECT_EQ(early.mappings[1].range.start, 5 * page_bytes);
}

}  // namespace
}  // namespace ferry::image
