#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/fd.h"
#include "cli/mpi/environment.h"
#include "cli/mpi/static_linking.h"

namespace ferry::cli::mpi {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::Not;
using testing::StartsWith;

std::vector<std::string> environment_for(std::vector<std::string> users, bool native) {
  protocol::JobSpec spec{.first_nodes = {0, 0, 0, 2, 1, 1},
                         .parts = {{std::move(users), "/"}},
                         .programs = {{{"no-such-program"}}},
                         .native = native};
  EXPECT_TRUE(set_up_environments(spec));
  return spec.parts.front().environment;
}

TEST(MpiEnvironment, KeepsWhatTheUserPreloadsBehindItsOwn) {
  EXPECT_THAT(environment_for({"LD_PRELOAD=tool.so"}, false),
              Contains(ContainsRegex("^LD_PRELOAD=/.*/libferry.so:tool.so$")));
}

TEST(MpiEnvironment, ForgetsAnOuterLauncher) {
  const auto environment = environment_for({"PMIX_RANK=3", "FERRY_NATIVE_PLACEMENT=0*1"}, false);
  EXPECT_THAT(environment, Contains(StartsWith("PMIX_")).Times(1));
  EXPECT_THAT(environment, Contains("PMIX_FERRY_SERVER=1"));
  EXPECT_THAT(environment, Not(Contains(StartsWith("FERRY_NATIVE_PLACEMENT"))));
}

TEST(MpiEnvironment, LeavesTransportsToANativeJobAndTellsItThePlacement) {
  const auto environment = environment_for({"OMPI_MCA_pml=ucx", "FI_PROVIDER=verbs"}, true);
  EXPECT_THAT(environment, testing::IsSupersetOf({"OMPI_MCA_pml=ucx", "FI_PROVIDER=verbs",
                                                  "FERRY_NATIVE_PLACEMENT=0*3,2*1,1*2"}));
}

TEST(StaticLinking, FindsNoMpiInADamagedProgram) {
  const std::string whole = read_file("/bin/sh").value();
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    // The file's header is at its start, and the table of its sections at its end.
    std::string damaged = whole;
    damaged[16 + random() % 48] = static_cast<char>(random());
    for (int count = 0; count < 100; ++count) {
      damaged[damaged.size() - 1 - random() % 2048] = static_cast<char>(random());
    }
    if (round % 3 == 0) damaged.resize(random() % 200);
    EXPECT_FALSE(has_mpi_linked_in(as_bytes(damaged)));
  }
}

}  // namespace
}  // namespace ferry::cli::mpi
