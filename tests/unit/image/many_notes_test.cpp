// The notes of a process that has written more files than can travel.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "image/files/closed.h"
#include "image/files/local_listing.h"
#include "image/files/notes.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t file_count = 3 * written_paths_max;

class ManyNotes : public testing::Test {
 protected:
  // One note stands for the files in "tree". Hard links are made much faster than files.
  ManyNotes() {
    fs::create_directory(path("tree"));
    directory.write("unnoted", "");
    for (std::size_t i = 0; i < file_count; ++i) {
      const std::string name = path(fmt::format("tree/{}", i));
      fs::create_hard_link(path("unnoted"), name);
      noted.insert(name);
    }
    note(path("tree"), path("tree/"));
    for (int i = 0; i < 20; ++i) {
      directory.write(std::to_string(i), "");
      note(path(std::to_string(i)), path(std::to_string(i)));
      noted.insert(path(std::to_string(i)));
    }
  }

  std::string path(const std::string& name) const { return directory.path + "/" + name; }

  void note(const std::string& name, const std::string& target) const {
    const std::string link = fmt::format("{}/{:x}", notes_directory, note_hash(name));
    fs::create_symlink(target, seen_by(hosted.process->pid(), link));
  }

  TemporaryDirectory directory;
  Hosted hosted = python("ready(); input()");
  std::set<std::string> noted;
};

TEST_F(ManyNotes, ASampleShowsTheCrowdedDirectoryAndALookUpMissesNothing) {
  const int pid = hosted.process->pid();
  std::set<std::string> sample = must(read_notes(pid, NotesExtent::sample)).written;
  EXPECT_LE(sample.size(), 2 * written_paths_max);
  EXPECT_THAT(take_crowded_directories(sample), testing::ElementsAre(path("tree")));
  EXPECT_TRUE(std::ranges::includes(must(read_notes(pid, NotesExtent::all)).written, noted));

  std::set<std::string> wanted = noted;
  wanted.insert(path("unnoted"));
  const std::set<std::string> found = read_notes_of(pid, wanted).written;
  EXPECT_TRUE(std::ranges::includes(found, noted));
  EXPECT_FALSE(found.contains(path("unnoted")));
}

// Reading a symbolic link sets its time of access.
TEST(LocalListing, AWalkLooksAtNoEntryOfADirectoryThatIsTooLargeForIt) {
  const TemporaryDirectory directory;
  const std::array<timespec, 2> long_ago{};
  for (int i = 0; i < 20; ++i) {
    const std::string link = fmt::format("{}/{}", directory.path, i);
    fs::create_symlink("nothing", link);
    ASSERT_EQ(utimensat(AT_FDCWD, link.c_str(), long_ago.data(), AT_SYMLINK_NOFOLLOW), 0);
  }
  const LocalListing listing = must(walk_areas(getpid(), {{{.path = directory.path}}}, 10));
  EXPECT_FALSE(listing.is_complete);
  for (struct stat status{}; const fs::path& link : fs::directory_iterator(directory.path)) {
    ASSERT_EQ(lstat(link.c_str(), &status), 0);
    EXPECT_EQ(status.st_atime, 0) << link;
  }
}

}  // namespace
}  // namespace ferry::image
