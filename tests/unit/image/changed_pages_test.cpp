#include "image/memory/changed_pages.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

using Search = decltype(&read_changed_pages);

class ChangedPages : public testing::TestWithParam<Search> {
  void SetUp() override {
    if (GetParam() == scan_changed_pages && !kernel_has_pagemap_scan())
      GTEST_SKIP() << "the kernel has no PAGEMAP_SCAN";
  }
};
INSTANTIATE_TEST_SUITE_P(NewAndOldKernels, ChangedPages,
                         testing::Values(scan_changed_pages, read_changed_pages));

// More runs and more pages than either takes at once.
TEST_P(ChangedPages, AreThoseWrittenAndNotThoseRead) {
  constexpr std::size_t pages = 20'000;
  const Fd file(memfd_create("pages", 0));
  ASSERT_EQ(ftruncate(file.get(), pages * page_bytes), 0);
  auto* memory = static_cast<volatile char*>(
      mmap(nullptr, pages * page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0));
  const auto start = reinterpret_cast<Address>(memory);
  std::vector<Address> written;
  for (std::size_t page = 0; page + 1 < pages; page += 37) {
    memory[page * page_bytes] = memory[(page + 1) * page_bytes];
    written.push_back(start + page * page_bytes);
  }
  const Fd pagemap = must(open_file("/proc/self/pagemap", O_RDONLY));
  std::vector<Address> found;
  const auto runs = GetParam()(pagemap.get(), {start, pages * page_bytes});
  for (const Range& run : must(runs)) {
    for (Address page = run.start; page < run.end(); page += page_bytes) found.push_back(page);
  }
  EXPECT_EQ(found, written);
  munmap(reinterpret_cast<void*>(start), pages * page_bytes);
}

TEST_P(ChangedPages, ComeAsOneRunWhereThatTakesSeveralCalls) {
  constexpr std::size_t bytes = 130 * mebibyte;
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  const Fd pagemap = must(open_file("/proc/self/pagemap", O_RDONLY));
  const auto runs = GetParam()(pagemap.get(), {reinterpret_cast<Address>(memory), bytes});
  munmap(memory, bytes);
  ASSERT_EQ(must(runs).size(), 1);
  EXPECT_EQ(runs->front().size, bytes);
}

}  // namespace
}  // namespace ferry::image
