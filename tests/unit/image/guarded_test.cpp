// Paths through `open_`, in which everybody may rename, and through `closed_`, in which nobody may.
#include "image/local/guarded.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "image/home/real_root.h"
#include "image/home/update.h"
#include "image/local/store.h"

namespace ferry::image::local {
namespace {

namespace fs = std::filesystem;

class GuardedPath : public testing::Test {
 protected:
  GuardedPath() {
    std::string pattern = "/dev/shm/ferry-guarded-XXXXXX";
    top_ = mkdtemp(pattern.data());
    open_ = make(top_ / "open", 0777);
    closed_ = make(top_ / "closed", 0755);
    secret_ = make(top_ / "secret", 0700);
    std::ofstream(secret_ / "record") << "kept";
  }
  ~GuardedPath() override { fs::remove_all(top_); }

  static fs::path make(const fs::path& path, mode_t mode) {
    fs::create_directory(path);
    EXPECT_EQ(chmod(path.c_str(), mode), 0);
    return path;
  }

  // The group has changed nothing in the directory.
  static home::Versions versions_of(const fs::path& root) {
    const FileStates states{{".", **read_state(root)}};
    return {states, states};
  }

  void expect_secret_is_untouched() const {
    EXPECT_EQ(std::distance(fs::recursive_directory_iterator(secret_), {}), 1);
    EXPECT_EQ(read_file(secret_ / "record"), "kept");
  }

  fs::path top_, open_, closed_, secret_;
};

TEST_F(GuardedPath, FollowsLinksThatNobodyElseCanHavePutThere) {
  fs::create_symlink("../secret", closed_ / "relative");
  fs::create_symlink(secret_, make(top_ / "sticky", 01777) / "absolute");
  EXPECT_EQ(read_guarded(closed_ / "relative/record"), "kept");
  EXPECT_EQ(read_guarded(top_ / "sticky/absolute/record"), "kept");
  EXPECT_FALSE(reach_guarded(top_ / "sticky/absolute")->is_exposed);
}

TEST_F(GuardedPath, FollowsNoLinkBehindANameThatOthersCanReplace) {
  fs::create_symlink(secret_, open_ / "link");
  fs::create_symlink(secret_, make(open_ / "own", 0700) / "link");
  for (const fs::path& link : {open_ / "link", open_ / "own/link"}) {
    EXPECT_EQ(reach_guarded(link).error().error_number, ELOOP);
    EXPECT_FALSE(open_guarded(link / "new", O_WRONLY | O_CREAT));
    EXPECT_FALSE(reach_guarded(link / "new/deeper", ACCESSPERMS));
    EXPECT_FALSE(make_guarded_directory(link / "new"));
    EXPECT_FALSE(rename_guarded(link / "record", open_ / "stolen"));
    EXPECT_FALSE(unlink_guarded(link / "record"));
  }
  expect_secret_is_untouched();
}

TEST_F(GuardedPath, EndsInALoopOfLinks) {
  fs::create_symlink("loop", closed_ / "loop");
  EXPECT_EQ(reach_guarded(closed_ / "loop").error().error_number, ELOOP);
}

TEST_F(GuardedPath, AStoreIsNeitherALinkNorOpenToOthers) {
  const StoredRoot linked{open_ / ".ferry-store-1"};
  fs::create_symlink(secret_, linked.directory);
  EXPECT_FALSE(write_passed(linked, {}));
  EXPECT_FALSE(remove_stored_root(linked));
  expect_secret_is_untouched();
  EXPECT_FALSE(write_passed({make(open_ / ".ferry-store-2", 0777)}, {}));
  EXPECT_TRUE(write_passed({make(open_ / ".ferry-store-3", 0700)}, {}));
}

TEST_F(GuardedPath, AnotherDirectoryIsTheRootOnlyIfItLetsInNobodyMore) {
  for (const fs::path& above : {open_, closed_}) {
    const fs::path root = make(above / "root", 0750);
    const home::Versions versions = versions_of(root);
    fs::rename(root, above / "old");
    const home::Circumstances later{.job_started = Duration::max()};
    EXPECT_TRUE(home::open_real_root(make(root, 0700), versions, later));
    EXPECT_EQ(home::open_real_root(make(root, 0755), versions, later).has_value(),
              above == closed_);
  }
}

TEST_F(GuardedPath, ANewDirectoryOrAnotherNodesIsClosedAsFarAsTheRootWas) {
  const fs::path root = make(open_ / "root", 0750);
  const home::Versions versions = versions_of(root);
  fs::rename(root, open_ / "old");
  const home::Circumstances spare{.site = home::Site::foreign, .job_started = Duration::max()};
  for (const home::Circumstances& given : {home::Circumstances(), spare}) {
    EXPECT_TRUE(home::open_real_root(make(root, 0775), versions, given));
    EXPECT_EQ(fs::status(root).permissions(), fs::perms(0750));
  }
}

TEST_F(GuardedPath, AMissingRootGetsTheRightsThatItHad) {
  const fs::path root = make(open_ / "root", 0700);
  const home::Versions versions = versions_of(root);
  fs::remove(root);
  ASSERT_TRUE(home::open_real_root(root, versions, {}));
  EXPECT_EQ(fs::status(root).permissions(), fs::perms::owner_all);
}

TEST_F(GuardedPath, NoStepFollowsALinkThatHasComeSinceThePlan) {
  using enum home::Step::Kind;
  std::ofstream(closed_ / "new") << "the group's";
  std::ofstream(open_ / "mine") << "the node's";
  fs::create_symlink(secret_, open_ / "directory");
  const home::Supply supply{[this](const auto&...) { return closed_.string(); }};
  for (const home::Step& step : std::vector<home::Step>{{put, "directory/new", "new"},
                                                        {make_directory, "directory/new"},
                                                        {rename, "directory/new", "mine"},
                                                        {rename, "stolen", "directory/record"},
                                                        {link, "directory/new", "mine"},
                                                        {remove, "directory/record"}}) {
    EXPECT_FALSE(home::carry_out({{step}}, *home::RealFiles::open(open_), supply));
    expect_secret_is_untouched();
  }
}

}  // namespace
}  // namespace ferry::image::local
