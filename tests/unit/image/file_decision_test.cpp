// The destination's judgement of a file, as if the process came from another machine.
#include "image/files/file_decision.h"

#include "image/proc.h"
#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

class FileDecisions : public testing::Test {
 protected:
  FileDecisions() {
    directory.write("file", "mine");
    struct stat status{};
    stat(file.path.c_str(), &status);
    file.stamp = stamp_of(status);
    file.device = status.st_dev;
    file.digest = must(file_digest(file.path));
  }

  Result<FileDecision> decision() const {
    DirectoryTree tree(getpid(), list.owners);
    return FERRY_TRY(decide(file, list, tree)).decision;
  }

  TemporaryDirectory directory;
  File file{.path = directory.path + "/file"};
  FileList list{.boot_id = "another machine"};
};

TEST_F(FileDecisions, NetworkedFileIsKnownByItsInode) {
  file.networked = file.written = true;
  EXPECT_EQ(decision(), FileDecision::same_file);
}

TEST_F(FileDecisions, EqualLocalFileWillDoForAReaderOnly) {
  EXPECT_EQ(decision(), FileDecision::equal_copy);
  file.written = true;
  EXPECT_THAT(error_of(decision()), HasSubstr("will not overwrite"));
}

TEST_F(FileDecisions, AFileThatIsNotCarriedMustBeThere) {
  directory.write("file", "mane");
  file.executed = true;
  EXPECT_THAT(error_of(decision()), HasSubstr("is different at the destination"));
  file.path += "s/in/new/directories";
  EXPECT_THAT(error_of(decision()), HasSubstr("lacks the program or library"));
  file.executed = false;
  EXPECT_THAT(error_of(decision()), HasSubstr("which the destination lacks"));
}

}  // namespace
}  // namespace ferry::image
