#include "cli/logging/log_file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

class LogFileTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory.data()), nullptr); }
  void TearDown() override { fs::remove_all(directory); }

  std::string path(const std::string& name) const { return directory + "/" + name; }
  std::string read(const std::string& name) const { return read_file(path(name)).value_or("none"); }

  std::string directory = testing::TempDir() + "ferry-log-XXXXXX";
};

TEST_F(LogFileTest, KeepsTheNewestLinesInTwoFiles) {
  LogFile log(directory, "n1", 8);
  for (int line = 100; line < 111; ++line) ASSERT_TRUE(log.append(fmt::format("{}\n", line)));
  EXPECT_EQ(read("n1.log.1"), "108\n109\n");
  EXPECT_EQ(read("n1.log"), "110\n");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory), {}), 2);
}

TEST_F(LogFileTest, WritersShareANameOnlyOneAfterAnother) {
  {
    LogFile first(directory, "n1", 100);
    LogFile second(directory, "n1", 100);
    ASSERT_TRUE(first.append("a") && second.append("b"));
  }
  ASSERT_TRUE(LogFile(directory, "n1", 100).append("c"));
  EXPECT_EQ(read("n1.log"), "ac");
  EXPECT_EQ(read("n1.2.log"), "b");
}

TEST_F(LogFileTest, PassesOverLinksAndPipes) {
  std::ofstream(path("one")) << "kept";
  std::ofstream(path("two")) << "kept";
  fs::create_symlink(path("one"), path("n1.log"));
  fs::create_hard_link(path("two"), path("n1.2.log"));
  ASSERT_EQ(mkfifo(path("n1.3.log").c_str(), 0600), 0);
  ASSERT_TRUE(LogFile(directory, "n1", 100).append("line"));
  EXPECT_EQ(read("one") + read("two") + read("n1.4.log"), "keptkeptline");
}

TEST_F(LogFileTest, BeginsAnewAfterItsDirectoryWasRemoved) {
  LogFile log(path("logs"), "../n1", 100);
  ASSERT_TRUE(log.append("a"));
  fs::remove_all(path("logs"));
  log.flush();
  ASSERT_TRUE(log.append("b"));
  EXPECT_EQ(read("logs/.._n1.log"), "b");
}

}  // namespace
}  // namespace ferry::cli
