#include "agent/output/spool.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

namespace ferry::agent {
namespace {

TEST(Spool, GivesBackWhatItGotAcrossMemoryAndFile) {
  std::mt19937 random(1);
  Spool spool;
  Bytes expected;
  for (int round = 0; round < 200; ++round) {
    Bytes bytes(random() % (100 * kibibyte));
    std::ranges::generate(bytes, [&] { return std::byte(random()); });
    spool.append(bytes);
    expected.insert(expected.end(), bytes.begin(), bytes.end());

    const Bytes taken = spool.peek(random() % (100 * kibibyte));
    ASSERT_TRUE(std::ranges::equal(taken, ByteView(expected).first(taken.size())));
    spool.drop(taken.size());
    expected.erase(expected.begin(), expected.begin() + std::ssize(taken));
    ASSERT_EQ(spool.size(), expected.size());
    ASSERT_FALSE(spool.full());
  }
}

TEST(Spool, IsFullButLosesNothingWhenItsDiskIs) {
  const auto fill_small_disk = [] {
    signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{200 * kibibyte, 200 * kibibyte};
    setrlimit(RLIMIT_FSIZE, &limit);
    Spool spool;
    Bytes expected;
    for (int round = 0; !spool.full(); ++round) {
      const Bytes bytes(10'000, std::byte(round));
      spool.append(bytes);
      expected.insert(expected.end(), bytes.begin(), bytes.end());
    }
    _exit(expected.size() < mebibyte && spool.peek(mebibyte) == expected ? 0 : 1);
  };
  EXPECT_EXIT(fill_small_disk(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace ferry::agent
