// The destination's judgement of a file, as if the process came from another machine.
#include "image/files/verdict.h"

#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

class Verdicts : public testing::Test {
 protected:
  Verdicts() {
    folder.write("file", "mine");
    struct stat status{};
    stat(file.path.c_str(), &status);
    file.stamp = stamp_of(status);
    file.device = status.st_dev;
    file.digest = must(file_digest(file.path));
  }

  Result<Verdict> verdict() const {
    DirectoryTree tree(getpid(), list.owners);
    return FERRY_TRY(judge(file, list, tree)).verdict;
  }

  Folder folder;
  File file{.path = folder.path + "/file"};
  FileList list{.boot_id = "another machine"};
};

TEST_F(Verdicts, NetworkedFileIsKnownByItsInode) {
  file.networked = file.written = true;
  EXPECT_EQ(verdict(), Verdict::same_file);
}

TEST_F(Verdicts, EqualLocalFileWillDoForAReaderOnly) {
  EXPECT_EQ(verdict(), Verdict::equal_copy);
  file.written = true;
  EXPECT_THAT(error_of(verdict()), HasSubstr("will not overwrite"));
}

TEST_F(Verdicts, LeftCopyIsReplacedOnlyWhileUntouched) {
  file.written = true;
  list.left_copies.push_back({file.path, file.stamp});
  EXPECT_EQ(verdict(), Verdict::left_copy);
  folder.write("file", "someone else's");
  EXPECT_THAT(error_of(verdict()), HasSubstr("will not overwrite"));
}

TEST_F(Verdicts, DataTravelsButCodeDoesNot) {
  folder.write("file", "mane");
  file.executed = true;
  EXPECT_THAT(error_of(verdict()), HasSubstr("is different at the destination"));
  file.path += "s/in/new/folders";
  EXPECT_THAT(error_of(verdict()), HasSubstr("lacks the program or library"));
  file.executed = false;
  EXPECT_EQ(verdict(), Verdict::missing);
}

}  // namespace
}  // namespace ferry::image
