#include "agent/hosting/scratch_directories.h"

#include <gtest/gtest.h>

#include <filesystem>

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// In a process of its own, as it changes the environment.
[[noreturn]] void exit_with_count_of_mistakes(const fs::path& temporary) {
  setenv("TMPDIR", temporary.c_str(), 1);
  const fs::path orphan = name_scratch_directory();
  const std::vector<fs::path> others{
      temporary / "ferry-scratch-logs", temporary / "ferry-scratch-17",
      temporary / "ferry-rank-0000000000000abc-17-01234567", orphan.native() + ".saved"};
  fs::create_directory(orphan);
  for (const fs::path& directory : others) fs::create_directory(directory);
  remove_orphaned_scratch_directories();
  int mistakes = fs::exists(orphan) ? 1 : 0;
  for (const fs::path& directory : others) mistakes += fs::exists(directory) ? 0 : 1;
  _exit(mistakes);
}

TEST(ScratchDirectories, AUsersDirectoryOfASimilarNameStays) {
  std::string temporary = "/dev/shm/ferry-test-XXXXXX";  // which no other machine shares
  ASSERT_NE(mkdtemp(temporary.data()), nullptr);
  EXPECT_EXIT(exit_with_count_of_mistakes(temporary), testing::ExitedWithCode(0), "");
  fs::remove_all(temporary);
}

}  // namespace
}  // namespace ferry::agent
