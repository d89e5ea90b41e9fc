// What ferry does where the kernel lacks a call. A seccomp filter stands in for such a kernel.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "image/files/reserved_space.h"
#include "image/threads/thread.h"

namespace ferry::image {
namespace {

// The filter ends with its thread.
template <class Work>
void with_failing_call(int number, int error_number, Work work) {
  std::jthread([&] {
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    ASSERT_EQ(seccomp_rule_add(filter, SCMP_ACT_ERRNO(error_number), number, 0), 0);
    ASSERT_EQ(seccomp_load(filter), 0);
    seccomp_release(filter);
    work();
  }).join();
}

TEST(OldKernel, WithoutCachestatAFileThatIsPartlyReservedIsReservedWhole) {
  constexpr int cachestat_number = 451;
  constexpr off_t size = mebibyte;
  const Fd file(memfd_create("sparse", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), size), 0);
  ASSERT_EQ(pwrite(file.get(), "data", 4, size / 4), 4);
  with_failing_call(cachestat_number, ENOSYS, [&] {
    EXPECT_TRUE(reserved_extents(file.get()).empty());
    ASSERT_EQ(fallocate(file.get(), 0, size / 2, size / 4), 0);
    const std::vector<Extent> reserved = reserved_extents(file.get());
    ASSERT_EQ(reserved.size(), 1U);
    EXPECT_EQ(reserved[0].start, 0);
    EXPECT_EQ(reserved[0].end, size);
  });
}

// Gives the verdict on a file of 1 MiB with one written page.
Result<> check_without_cachestat(Extent reserved, const AcceptedLosses& accepted = {}) {
  constexpr int cachestat_number = 451;
  const Fd file(memfd_create("sparse", MFD_CLOEXEC));
  EXPECT_EQ(ftruncate(file.get(), mebibyte), 0);
  EXPECT_EQ(pwrite(file.get(), "data", 4, mebibyte / 4), 4);
  if (reserved.size() > 0) {
    EXPECT_EQ(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, reserved.start, reserved.size()), 0);
  }
  Result<> verdict;
  with_failing_call(cachestat_number, ENOSYS,
                    [&] { verdict = check_reserved_space(file.get(), "sparse", accepted); });
  return verdict;
}

TEST(OldKernel, WithoutCachestatSpaceThatMayLieBeyondTheEndRefusesTheMove) {
  constexpr off_t size = mebibyte;
  for (const Extent beyond :
       {Extent{size, 2 * size - 4096}, Extent{9 * size, 9 * size + 4096}, Extent{0, size + 4096}}) {
    const Result<> verdict = check_without_cachestat(beyond);
    ASSERT_FALSE(verdict);
    EXPECT_TRUE(verdict.error().message.ends_with("--accept file-attributes"));
    EXPECT_TRUE(check_without_cachestat(beyond, {{"file-attributes"}}));
  }
  EXPECT_TRUE(check_without_cachestat({}));
  EXPECT_TRUE(check_without_cachestat({0, size}));
  EXPECT_TRUE(check_without_cachestat({0, size / 2}));
}

TEST(OldKernel, AThreadCannotMoveIfItsRestartableSequencesAreUnknown) {
  const RemoteMemory memory = *RemoteMemory::open(getpid());
  with_failing_call(SYS_ptrace, EIO, [&] {
    Registers registers{};
    const Result<> outcome = abort_restartable_sequence(memory, gettid(), registers);
    ASSERT_FALSE(outcome);
    EXPECT_THAT(outcome.error().message, testing::HasSubstr("Linux 5.13"));
  });
}

}  // namespace
}  // namespace ferry::image
