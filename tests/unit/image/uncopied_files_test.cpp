#include "image/local/uncopied_files.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "image/local/early_list.h"

namespace ferry::image::local {
namespace {

class UncopiedFiles : public testing::Test {
 protected:
  UncopiedFiles() {
    std::filesystem::create_directories(root + "/run");
    write("input");
    write("run/restart");
    copy = {unix_time(), {{root, 2}}};
    while (file_time_now() <= copy.began) std::this_thread::yield();
  }
  ~UncopiedFiles() override { std::filesystem::remove_all(root); }

  void write(const std::string& path) const { std::ofstream(root + "/" + path) << "text"; }
  std::vector<std::string> find() const {
    return find_uncopied_files({{.root = root}}, copy, root + "/run").value();
  }

  std::string root =
      std::filesystem::canonical(testing::TempDir()) / ("uncopied-" + std::to_string(getpid()));
  DiskCopy copy;
};

TEST_F(UncopiedFiles, AWriteAfterTheCopyIsNamed) {
  EXPECT_THAT(find(), testing::IsEmpty());
  write("run/restart");
  write("run/node.log");
  EXPECT_THAT(find(), testing::ElementsAre(root + "/run/restart"));
}

TEST_F(UncopiedFiles, ARemovalNamesItsRoot) {
  std::filesystem::remove(root + "/input");
  EXPECT_THAT(find(), testing::ElementsAre(root));
}

TEST_F(UncopiedFiles, WithoutACopyEveryFileCounts) {
  copy = {};
  EXPECT_THAT(find(), testing::SizeIs(2));
}

TEST_F(UncopiedFiles, AnEarlyCopyCountsOnlyOnceItIsWrittenAgain) {
  write("output");
  const FileState state{.modified = status_at(AT_FDCWD, root + "/output").value().times.modified};
  const Fd top = open_file(root, O_RDONLY | O_DIRECTORY).value();
  ASSERT_TRUE(write_early_list(top.get(), 1, {.copies = {{.path = "output", .present = state}}}));
  EXPECT_THAT(find(), testing::IsEmpty());
  std::filesystem::last_write_time(root + "/output", {});
  EXPECT_THAT(find(), testing::ElementsAre(root + "/output"));
}

}  // namespace
}  // namespace ferry::image::local
