// Files that a process outside the job renames while a pass is under way.
#include <fstream>
#include <thread>

#include "unit/image/local_copy.h"

namespace ferry::image::local {
namespace {

TEST(RenamedFiles, OneThatTakesANameAfterTheWalkArrivesWhole) {
  LocalCopy files(testing::TempDir());
  run_shell(files.source.path, "printf 9 >tides");
  files.pass("printf 10 >draft; mv draft tides");
  EXPECT_EQ(shell_output(files.copy(), "cat tides"), "10");
  files.change_and_pass("true");
}

TEST(RenamedFiles, TwoNamesThatTheWalkHasSeenInTurnAreNoHardLinks) {
  LocalCopy files(testing::TempDir());
  run_shell(files.source.path, "mkdir run; : >draft");
  const Tree before = must(walk(files.top.get(), {.root = files.source.path}));
  run_shell(files.source.path, "printf 9 >draft; mv draft run/tides; : >draft");
  Tree tree = must(walk(files.top.get(), {.root = files.source.path}));
  tree.front() = before.front();
  files.send(tree);
  EXPECT_EQ(shell_output(files.copy(), "cat run/tides"), "9");
  EXPECT_EQ(shell_output(files.copy(), "cat draft"), "");
}

Entry& entry_named(Tree& tree, const std::string& name) {
  return *std::ranges::find(tree.front().entries, name, &Entry::name);
}

TEST(RenamedFiles, ADraftThatWasAHardLinkDuringTheWalkDoesNotLendItsSuccessor) {
  LocalCopy files(testing::TempDir());
  run_shell(files.source.path, "mkdir run; printf 9 >draft; ln draft run/tides");
  files.pass("rm draft; : >draft");
  EXPECT_EQ(shell_output(files.copy(), "cat run/tides"), "9");
  EXPECT_EQ(shell_output(files.copy(), "cat draft"), "");
  files.change_and_pass("true");
}

TEST(RenamedFiles, OneThatReplacesAFileWithACopyArrivesWhole) {
  LocalCopy files(testing::TempDir());
  files.change_and_pass("mkdir run; printf 8 >run/tides");
  for (const std::string text : {"1000", "2"}) {
    run_shell(files.source.path, "printf 9 >>run/tides");
    files.pass(fmt::format("printf {} >draft; mv draft run/tides", text));
    EXPECT_EQ(shell_output(files.copy(), "cat run/tides"), text);
    files.change_and_pass("true");
  }
}

TEST(RenamedFiles, OneThatReplacesAHardLinkLeavesTheOtherNamesAlone) {
  for (const char* name : {"a", "d/b", "d/e/c"}) {
    LocalCopy files(testing::TempDir());
    files.change_and_pass("mkdir -p d/e; echo 8 >a; ln a d/b; ln a d/e/c");
    run_shell(files.source.path, "echo 9 >a");
    files.pass(fmt::format("echo 10 >draft; mv draft {}", name));
    const std::string look = "cat a d/b d/e/c; stat -c %h a d/b d/e/c";
    EXPECT_EQ(shell_output(files.copy(), look), shell_output(files.source.path, look)) << name;
    files.change_and_pass("true");
  }
}

// No file system promises to use a number again, so the walk is given the new file's.
TEST(RenamedFiles, OneThatHasTheOldOnesInodeNumberArrivesWhole) {
  LocalCopy files(testing::TempDir());
  run_shell(files.source.path, "printf 9 >tides");
  Tree tree = must(walk(files.top.get(), {.root = files.source.path}));
  run_shell(files.source.path, "printf 10 >draft; chmod 640 draft; mv draft tides");
  entry_named(tree, "tides").status.id = status_at(files.top.get(), "tides")->id;
  files.send(tree);
  EXPECT_EQ(shell_output(files.copy(), "stat -c %a tides; cat tides"), "640\n10");
}

TEST(RenamedFiles, OneThatLosesItsNameAfterTheWalkLeavesNoOutdatedCopy) {
  LocalCopy files(testing::TempDir());
  files.change_and_pass("printf half >tides");
  run_shell(files.source.path, "printf whole >tides");
  files.pass("mv tides taken");
  EXPECT_EQ(shell_output(files.copy(), "ls"), "");
  files.change_and_pass("true");
}

// Each version is one letter, repeated as often as that letter says.
std::string version(char letter) {
  return std::string((letter - 'a' + 1) * block_bytes / 8, letter);
}

TEST(RenamedFiles, OneThatIsReplacedAllTheTimeIsWholeAfterEachPass) {
  for (const char* parent : {"/var/tmp", "/dev/shm"}) {
    LocalCopy files(parent);
    const auto publish = [&](int turn) {
      std::ofstream(files.source.path + "/draft") << version(static_cast<char>('a' + turn % 26));
      std::filesystem::rename(files.source.path + "/draft", files.source.path + "/tides");
    };
    publish(0);
    const std::jthread outsider([&](const std::stop_token& stop) {
      for (int turn = 1; !stop.stop_requested(); ++turn) publish(turn);
    });
    for (int pass = 0; pass < 30 && !HasFailure(); ++pass) {
      files.pass();
      const std::string text = must(read_file(files.copy() + "/tides"));
      EXPECT_TRUE(!text.empty() && text == version(text.front())) << text.size();
    }
  }
}

}  // namespace
}  // namespace ferry::image::local
