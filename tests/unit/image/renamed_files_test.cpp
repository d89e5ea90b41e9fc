// Files that a process outside the job renames while a pass is under way.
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
  const std::array pids{getpid()};
  const Writers writers(pids);
  std::set<std::string> warnings;
  const AcceptedLosses none;
  must(at_both_ends([&](Stream& stream) { return files.sender.send(stream, tree, writers); },
                    [&](Stream& stream) -> Result<> {
                      FERRY_TRY(files.receiver.receive(stream, {none, warnings}));
                      return {};
                    }));
  EXPECT_EQ(shell_output(files.copy(), "cat run/tides"), "9");
  EXPECT_EQ(shell_output(files.copy(), "cat draft"), "");
}

}  // namespace
}  // namespace ferry::image::local
