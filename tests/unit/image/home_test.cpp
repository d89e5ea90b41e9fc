// Plans and their steps, on real directories: `home_` is the node's root, and `copy_` the group's.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/catching.h"
#include "image/home/later_stores.h"
#include "image/home/update.h"
#include "image/local/changes.h"
#include "image/local/older_files.h"

namespace ferry::image::home {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using Tree = std::map<std::string, std::string>;

FileStates states_of(const fs::path& root) {
  FileStates states;
  for (const auto& entry : fs::recursive_directory_iterator(root))
    states[entry.path().lexically_relative(root)] = **local::read_state(entry.path());
  return states;
}

Tree tree_of(const fs::path& root) {
  Tree tree;
  for (const auto& entry : fs::recursive_directory_iterator(root)) {
    std::string& text = tree[entry.path().lexically_relative(root)];
    if (entry.is_symlink()) {
      text = "-> " + fs::read_symlink(entry).string();
    } else {
      text = entry.is_directory() ? "/" : *read_file(entry.path());
    }
  }
  return tree;
}

void run_in(const fs::path& directory, const std::string& script) {
  const std::string command = fmt::format("set -e; cd {}; {}", directory.string(), script);
  ASSERT_EQ(std::system(command.c_str()), 0) << script;  // NOLINT(*-env33-c)
}

class Home : public testing::Test {
 protected:
  Home() {
    std::string pattern = "/dev/shm/ferry-home-XXXXXX";
    top_ = mkdtemp(pattern.data());
    home_ = top_ / "home";
    copy_ = top_ / "copy";
    fs::create_directory(home_);
  }
  ~Home() override {
    run_in(top_, "chmod -R u+rwX .");
    fs::remove_all(top_);
  }

  void leave_after(const std::string& script) {
    run_in(home_, script);
    leave();
  }
  void leave() {
    run_in(top_, "rm -rf copy; cp -a home copy");
    before_ = states_of(home_);
    originals_.clear();
    for (const auto& [path, copy] : states_of(copy_))
      originals_[identity_of(copy)] = identity_of(before_.at(path));
  }

  // As a later move does.
  void duplicate_copy(const std::string& name) {
    run_in(top_, "cp -a copy " + name);
    const FileStates sources = states_of(copy_);
    for (const auto& [path, copy] : states_of(top_ / name))
      originals_[identity_of(copy)] = originals_[identity_of(sources.at(path))];
  }

  Versions versions() {
    Versions all{before_, states_of(copy_), ledger_};
    for (const auto& [path, copy] : all.after) {
      const local::Status status = *local::status_at(AT_FDCWD, copy_ / path);
      all.details[path] = {originals_[identity_of(copy)], status.links, status.allocated_bytes};
    }
    return all;
  }

  Plan plan() { return *make_plan(versions(), given_, *RealFiles::open(home_)); }

  void update_ledger() {
    std::vector<local::Version> found;
    for (const auto& [path, state] : states_of(copy_))
      found.push_back(local::version_of(path, state));
    ledger_.merge(ledger_.news_from(found));
  }

  Result<Applied> carry_out(const Plan& steps) {
    return home::carry_out(steps, *RealFiles::open(home_), supply());
  }
  Supply supply() {
    return {[this](const auto&...) { return copy_.string(); }};
  }

  Plan bring_back() {
    Plan made = plan();
    const Result<Applied> applied = carry_out(made);
    EXPECT_TRUE(applied) << applied.error().message;
    EXPECT_THAT(plan().steps, IsEmpty());
    given_.earlier = made.history;
    return made;
  }

  fs::path top_, home_, copy_;
  FileStates before_;
  std::map<Identity, Identity> originals_;  // by the copy's
  local::Ledger ledger_;
  Circumstances given_{.tag = "job"};
};

TEST_F(Home, AppliesChangesRemovalsAndRenames) {
  leave_after("mkdir -p d/e kind; for f in a b c same d/e/f kind/x file; do printf $f >$f; done");
  run_in(copy_,
         "printf new >a; rm b; mv c renamed; mv d moved; rm -r kind file; printf k >kind; "
         "mkdir file; printf y >file/y; ln -s a link; chmod 600 same; touch -d @5 same");
  const std::uint64_t inode = before_["same"].inode;
  EXPECT_THAT(bring_back().clashes, IsEmpty());
  EXPECT_EQ(tree_of(home_), tree_of(copy_));
  const FileState same = states_of(home_)["same"];
  EXPECT_EQ(std::tuple(same.inode, same.mode & 0777, same.modified), std::tuple(inode, 0600U, 5s));
}

TEST_F(Home, FreesTheNameOfADirectoryThatTheNodeHadRenamedFirst) {
  leave_after("mkdir first second; echo 1 >first/x; echo 1 >second/x");
  run_in(home_, "mv first first.kept; sleep 0.05");
  run_in(copy_, "for d in first second; do rm -r $d; mkdir $d; echo 2 >$d/x; done; sleep 0.05");
  run_in(home_, "mv second second.kept");
  EXPECT_THAT(plan().clashes, ElementsAre(testing::Field(&Clash::path, "second")));
}

// Two runs have left `first_` at different moments, and `home_` is its successor.
class LaterStore : public Home {
 protected:
  void SetUp() override {
    first_ = top_ / "first";
    run_in(top_, "mkdir first; cd first; mkdir d; for f in raw own d/x old; do printf 1 >$f; done");
    given_.site = Site::foreign;
    given_.is_successor = given_.is_heir = true;
    given_.job_started = unix_time() + 1h;  // so all that is input
  }

  FileStates depart(const std::string& copy) {
    run_in(top_, fmt::format("rm -rf {0}; cp -a first {0}; sleep 0.05", copy));
    FileStates origin = states_of(first_);
    origin["."] = **local::read_state(first_);
    return origin;
  }

  void deliver(const FileStates& carried) {
    Versions all = versions();
    all.after["."] = **local::read_state(copy_);
    const Versions rest = without_delivered({carried}, {.root = home_}, all, given_);
    const Result<Plan> plan = merge_into(home_, rest, given_, supply());
    ASSERT_TRUE(plan) << plan.error().message;
    EXPECT_THAT(plan->clashes, IsEmpty());
  }

  fs::path first_;
};

TEST_F(LaterStore, DeliversOnlyItsOwnChanges) {
  const FileStates carried = depart("home");
  before_ = depart("copy");
  run_in(home_, "rm raw; printf 2 >old; printf 2 >summary");
  run_in(copy_, "printf 3 >own; printf 3 >new; rm -r d");
  deliver(carried);
  EXPECT_EQ(tree_of(home_), (Tree{{"old", "2"}, {"summary", "2"}, {"own", "3"}, {"new", "3"}}));
}

TEST_F(LaterStore, DoesNotUndoWhatALaterDepartureHasBrought) {
  before_ = depart("copy");
  run_in(first_, "rm -r raw d; printf 2 >old; printf 2 >summary");
  const FileStates carried = depart("home");
  run_in(copy_, "printf 3 >own");
  deliver(carried);
  EXPECT_EQ(tree_of(home_), (Tree{{"old", "2"}, {"summary", "2"}, {"own", "3"}}));
}

TEST_F(LaterStore, BringsWhatTheNodeHadChangedBetweenTheDepartures) {
  const FileStates carried = depart("home");
  run_in(first_, "rm -r raw d; printf 2 >old; printf 2 >summary");
  before_ = depart("copy");
  run_in(home_, "printf 3 >own");
  deliver(carried);
  EXPECT_EQ(tree_of(home_), (Tree{{"old", "2"}, {"summary", "2"}, {"own", "3"}}));
}

TEST_F(LaterStore, DeliversEverythingToADiskThatWasWiped) {
  const FileStates carried = depart("home");
  before_ = depart("copy");
  run_in(home_, "rm -r *");
  deliver(carried);
  EXPECT_EQ(tree_of(home_), tree_of(first_));
}

TEST_F(Home, LeavesWhatOnlyTheNodeHasChanged) {
  leave_after("mkdir d; for f in log gone stays d/a; do printf $f >$f; done");
  given_.job_started = unix_time() + 1s;
  run_in(home_, "printf more >>log; rm gone; printf b >d/b");
  run_in(copy_, "rm -r d");
  EXPECT_THAT(bring_back().clashes, IsEmpty());
  EXPECT_EQ(tree_of(home_),
            (Tree{{"log", "logmore"}, {"stays", "stays"}, {"d", "/"}, {"d/b", "b"}}));
}

TEST_F(Home, KeepsBothOfWhatBothHaveChanged) {
  leave_after("printf 1 >both; printf 1 >removed; printf taken >both.job; touch -r both stamp");
  run_in(home_, "printf 2 >both; touch -r stamp both; printf 2 >removed; printf 2 >new");
  run_in(copy_, "printf 3 >both; rm removed; printf 3 >new");
  EXPECT_EQ(bring_back().clashes.size(), 3);
  EXPECT_EQ(tree_of(home_), (Tree{{"both", "2"},
                                  {"both.job", "taken"},
                                  {"both.job-2", "3"},
                                  {"new", "2"},
                                  {"new.job", "3"},
                                  {"removed", "2"},
                                  {"stamp", ""}}));
}

TEST_F(Home, NeverFollowsALinkThatHasTakenADirectorysName) {
  leave_after("mkdir elsewhere");
  run_in(home_, "ln -s elsewhere out");
  run_in(copy_, "mkdir -p out/deep; printf x >out/deep/x");
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"elsewhere", "/"},
                                  {"out", "-> elsewhere"},
                                  {"out.job", "/"},
                                  {"out.job/deep", "/"},
                                  {"out.job/deep/x", "x"}}));
}

TEST_F(Home, DirectoriesGetTheGroupsTimes) {
  leave_after("mkdir rewritten dated; printf a >rewritten/a; touch -d @5 rewritten");
  run_in(copy_, "printf b >rewritten/a; touch dated/new; touch -d @7 dated");
  bring_back();
  FileStates found = states_of(home_);
  EXPECT_EQ(std::pair(found["rewritten"].modified, found["dated"].modified),
            std::pair(Duration(5s), Duration(7s)));
}

TEST_F(Home, KeepsHardLinks) {
  leave_after("printf a >a");
  run_in(copy_, "ln a b");
  bring_back();
  EXPECT_TRUE(fs::equivalent(home_ / "a", home_ / "b"));
}

TEST_F(Home, KeepsANewLinkOfAFileWhoseModeHasChanged) {
  leave_after("touch a");
  run_in(copy_, "ln a b; chmod 555 a");
  bring_back();
  EXPECT_TRUE(fs::equivalent(home_ / "a", home_ / "b"));
}

TEST_F(Home, ASecondPlanKeepsTheScriptsLinkToAFileThatTheFirstHasLinked) {
  leave_after("printf h >history; printf 1 >restart");
  run_in(copy_, "ln history again; printf 2 >restart");
  run_in(home_, "ln history kept");
  Supply disturbed = supply();
  int plans = 0;
  disturbed.at_point = [&](std::string_view point) {
    if (point == "home.staged" && ++plans == 1) run_in(home_, "printf 33 >restart");
  };
  ASSERT_TRUE(merge_into(home_, versions(), given_, disturbed));
  EXPECT_EQ(plans, 2);
  EXPECT_TRUE(fs::equivalent(home_ / "again", home_ / "history"));
  EXPECT_TRUE(fs::equivalent(home_ / "kept", home_ / "history"));
}

TEST_F(Home, AWriterKeepsItsFile) {
  leave_after("printf 'one ' >log");
  const Fd log = *open_file(home_ / "log", O_WRONLY | O_APPEND);
  run_in(copy_, "printf 'two ' >>log");
  bring_back();
  ASSERT_TRUE(write_all(log.get(), as_bytes("three")));
  EXPECT_EQ(tree_of(home_)["log"], "one two three");
}

TEST_F(Home, AWriterKeepsItsFileAndDirectoryThroughRenames) {
  leave_after("mkdir out; printf a >out/log; printf b >rotated; printf c >removed");
  const std::uint64_t directory = before_["out"].inode;
  std::vector<Fd> logs;
  for (const char* name : {"out/log", "rotated", "removed"})
    logs.push_back(*open_file(home_ / name, O_WRONLY | O_APPEND));
  run_in(home_, "printf + >>out/log");
  run_in(copy_, "mv out out.1; mv rotated rotated.1; printf new >rotated; rm removed");
  EXPECT_EQ(bring_back().clashes.size(), 1);
  for (const Fd& log : logs) ASSERT_TRUE(write_all(log.get(), as_bytes("!")));
  EXPECT_EQ(tree_of(home_), (Tree{{"out.1", "/"},
                                  {"out.1/log", "a+!"},
                                  {"rotated", "new"},
                                  {"rotated.1", "b!"},
                                  {"removed", "c!"}}));
  EXPECT_EQ(states_of(home_)["out.1"].inode, directory);
}

TEST_F(Home, AChangeAfterThePlanIsNotOverwritten) {
  leave_after("printf 1 >a");
  run_in(copy_, "printf 2 >a");
  const Plan outdated = plan();
  run_in(home_, "printf 33 >a");
  EXPECT_TRUE(carry_out(outdated).error().transient);
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"a", "33"}, {"a.job", "2"}}));
}

TEST_F(Home, ANodeThatHasComeBackGetsWhatItHasLost) {
  leave_after(
      "mkdir out; printf early >out/early; printf 9 >restart; printf 12 >state; printf a >log");
  given_.site = Site::regained;
  run_in(home_,
         "sleep 0.02; rm -r out restart state; printf 9 >restart; printf 9 >state; printf b >>log");
  run_in(copy_, "printf 18 >restart");
  bring_back();
  Tree found = tree_of(home_);
  if (before_["log"].born == Duration()) found.erase("log.job");
  EXPECT_EQ(found, (Tree{{"out", "/"},
                         {"out/early", "early"},
                         {"restart", "18"},
                         {"state", "9"},
                         {"state.job", "12"},
                         {"log", "ab"}}));
}

TEST_F(Home, WhatMayBeOutputIsNeverLostAndNoLockComesBack) {
  run_in(home_, "mkdir out other; printf old >out/old; printf same >result; sleep 0.02");
  given_.job_started = unix_time();
  leave_after("sleep 0.02; printf 1 >out/1; printf 7 >other/lock; printf early >early; touch flag");
  run_in(home_, "rm -r *");
  run_in(copy_, "printf 2 >out/2; printf same >result");
  EXPECT_EQ(bring_back().saved_in, "removed.job");
  EXPECT_EQ(tree_of(home_), (Tree{{"out", "/"},
                                  {"out/1", "1"},
                                  {"out/2", "2"},
                                  {"result", "same"},
                                  {"removed.job", "/"},
                                  {"removed.job/early", "early"},
                                  {"removed.job/other", "/"},
                                  {"removed.job/other/lock", "7"}}));
}

TEST_F(Home, AForeignNodeLosesNothingOfItsOwn) {
  leave_after("for f in restart notes removed out early; do printf first >$f; done");
  run_in(home_, "rm *; printf first >restart; printf own >notes; printf first >removed");
  given_.site = Site::foreign;
  given_.job_started = unix_time();
  run_in(home_, "sleep 0.02; printf native >out");
  run_in(copy_, "printf new >restart; printf guest >out; rm removed");
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"restart", "new"},
                                  {"restart.before-job", "first"},
                                  {"notes", "own"},
                                  {"notes.job", "first"},
                                  {"removed", "first"},
                                  {"out", "native"},
                                  {"out.job", "guest"},
                                  {"early", "first"}}));
}

TEST_F(Home, AnotherJobsStaleCopyGivesWayOnAForeignNode) {
  leave_after("for f in restart removed earlier; do printf 1 >$f; done");
  given_.site = Site::foreign;
  run_in(home_, "rm earlier; printf 0 >earlier; touch -d @5 earlier");
  if (states_of(home_)["earlier"].born == Duration()) GTEST_SKIP() << "no times of birth here";
  run_in(copy_, "printf 2 >restart; printf 2 >earlier; rm removed");
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"restart", "2"},
                                  {"restart.before-job", "1"},
                                  {"earlier", "2"},
                                  {"earlier.before-job", "0"},
                                  {"removed.before-job", "1"}}));
}

TEST_F(Home, AnHeirsEarlierFilesGiveWayUnderTheGroupsNames) {
  leave_after(
      "mkdir d e empty; for f in restart marker d/a e/a late same newer; do printf 9 >$f; done");
  run_in(home_, "printf 0 >restart; touch -d @5 restart; sleep 0.02; printf 18 >newer");
  run_in(home_, "printf own >e/own; sleep 0.02");
  given_.site = Site::foreign;
  given_.is_heir = true;
  given_.job_started = unix_time();
  run_in(home_, "sleep 0.02; printf native >late");
  run_in(copy_, "rm -r marker d e empty");
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"restart", "9"},
                                  {"restart.before-job", "0"},
                                  {"marker.before-job", "9"},
                                  {"d.before-job", "/"},
                                  {"d.before-job/a.before-job", "9"},
                                  {"e", "/"},
                                  {"e/a.before-job", "9"},
                                  {"e/own", "own"},
                                  {"late", "native"},
                                  {"late.job", "9"},
                                  {"newer", "18"},
                                  {"newer.job", "9"},
                                  {"same", "9"}}));
}

TEST_F(Home, ANodeWithItsOwnPlaceGivesUpOnlyCommonInput) {
  leave_after("for f in restart common; do printf first >$f; done");
  run_in(home_, "printf own >restart; printf own >new; sleep 0.02");
  given_.site = Site::foreign;
  given_.has_own_place = true;
  given_.job_started = unix_time();
  run_in(copy_, "for f in restart common new; do printf guest >$f; done");
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"restart", "own"},
                                  {"restart.job", "guest"},
                                  {"new", "own"},
                                  {"new.job", "guest"},
                                  {"common", "guest"},
                                  {"common.before-job", "first"}}));
}

TEST_F(Home, ASuccessorSetsTheFilesOfItsFormerPlaceAside) {
  leave_after("mkdir run; printf first >run/restart");
  given_.site = Site::foreign;
  given_.is_successor = given_.is_heir = true;
  given_.work_directories = {"run"};
  given_.job_started = unix_time();
  run_in(home_ / "run", "sleep 0.02; printf former >restart; printf former >done");
  given_.former_place_ended = unix_time();
  run_in(home_ / "run", "sleep 0.02; printf later >notes");
  run_in(copy_ / "run", "printf new >restart");
  bring_back();
  EXPECT_EQ(tree_of(home_ / "run"), (Tree{{"restart", "new"},
                                          {"restart.before-job", "former"},
                                          {"done.before-job", "former"},
                                          {"notes", "later"}}));
}

TEST_F(Home, AnHeirLosesOnlySpentNamesThatAreUnchanged) {
  leave_after("mkdir run; printf first >run/restart");
  run_in(home_ / "run", "mkdir d; for f in d/spent spent changed own; do printf 1 >$f; done");
  given_.spent_names = states_of(home_);
  given_.spent_names.erase("run/own");
  run_in(home_ / "run", "sleep 0.02; printf 2 >changed; sleep 0.02");
  given_.site = Site::foreign;
  given_.is_heir = true;
  given_.work_directories = {"run"};
  given_.job_started = unix_time();
  bring_back();
  EXPECT_EQ(tree_of(home_ / "run"), (Tree{{"restart", "first"}, {"changed", "2"}, {"own", "1"}}));
}

TEST_F(Home, PartedCopiesLeaveEachFilesLatestVersionInPlace) {
  for (const bool is_reversed : {false, true}) {
    run_in(top_, "rm -rf home; mkdir home");
    leave_after("printf x >dropped");
    given_ = {.site = Site::regained, .tag = "job"};
    run_in(top_, "rm home/*; cp -a copy other");
    run_in(copy_, "rm dropped; printf 12 >a; printf 1 >b; touch -d @1 b");
    run_in(top_ / "other", "printf 1 >a; printf 12 >b; touch -d @1 a");
    if (is_reversed) run_in(top_, "mv copy swap; mv other copy; mv swap other");
    bring_back();
    run_in(top_, "rm -r copy; mv other copy");
    for (const Clash& clash : bring_back().clashes)
      EXPECT_NE(clash.is_duplicate, clash.job_has_name);
    Tree found = tree_of(home_);
    EXPECT_EQ(std::tuple(found["a"], found["b"], found.count("dropped")),
              std::tuple("12", "12", 0));
  }
}

TEST_F(Home, RenamesInChainsAndCyclesKeepTheNodesOwnFiles) {
  leave_after("mkdir -p d/in e; for f in a b log log.1 log.2 d/in/f e/g; do echo same >$f; done");
  run_in(copy_,
         "mv a t; mv b a; mv t b; mv log.1 log.2; mv log log.1; echo new >log; "
         "mv d/in t; mv d t/out; mv e d; mv t e");
  EXPECT_THAT(bring_back().clashes, IsEmpty());
  EXPECT_EQ(tree_of(home_), tree_of(copy_));
  const Tree old_names{{"a", "b"}, {"b", "a"},    {"log.1", "log"}, {"log.2", "log.1"},
                       {"d", "e"}, {"e", "d/in"}, {"e/out", "d"},   {"e/f", "d/in/f"}};
  for (const auto& [name, old] : old_names)
    EXPECT_EQ(states_of(home_)[name].inode, before_[old].inode) << name;
}

TEST_F(Home, AStepThatFailsBarsOnlyItsDependants) {
  leave_after("printf 1 >a");
  run_in(copy_, "printf 2 >a; mkdir d; printf 3 >d/f; printf 4 >z");
  const Plan outdated = plan();
  run_in(home_, "printf 11 >a; printf taken >d");
  EXPECT_FALSE(carry_out(outdated));
  EXPECT_EQ(tree_of(home_), (Tree{{"a", "11"}, {"d", "taken"}, {"z", "4"}}));
}

TEST_F(Home, ARewriteThatWasCutShortDoesNotKeepTheName) {
  leave_after("printf old >a; ln a b");
  run_in(copy_, "printf new >a");
  Supply failing = supply();
  failing.at_point = [&](std::string_view) {
    run_in(home_, "printf nld >a");
    throw std::runtime_error("no power");
  };
  EXPECT_ANY_THROW(std::ignore = merge_into(home_, versions(), given_, failing));
  ASSERT_TRUE(merge_into(home_, versions(), given_, supply()));
  EXPECT_EQ(tree_of(home_),
            (Tree{{"a", "new"}, {"b", "new"}, {"a.before-job", "nld"}, {"b.before-job", "nld"}}));
}

TEST_F(Home, OutputThatTheNodeHasRenamedIsNeitherSavedNorRestored) {
  leave_after("mkdir out; printf 1 >out/1; printf 2 >2; printf 3 >lost");
  given_.site = Site::regained;
  run_in(home_, "mv out done; mv 2 done; rm lost");
  EXPECT_THAT(bring_back().restored, ElementsAre("lost"));
  EXPECT_EQ(tree_of(home_), (Tree{{"done", "/"}, {"done/1", "1"}, {"done/2", "2"}, {"lost", "3"}}));
}

TEST_F(Home, OutputThatAnotherJobHasRemovedIsSaved) {
  leave_after("printf 9 >out");
  given_.site = Site::foreign;
  run_in(home_, "rm out");
  ledger_ = local::Ledger({{version_of("out", before_["out"]), local::Ledger::removed_for_good}});
  bring_back();
  EXPECT_EQ(tree_of(home_), (Tree{{"removed.job", "/"}, {"removed.job/out", "9"}}));
}

TEST_F(Home, BytesWrittenAfterThePlanDoNotBecomeSetUserId) {
  leave_after("printf own >tool; printf own >kept; chmod 755 tool kept");
  run_in(copy_, "chmod u+s tool kept");
  const Plan outdated = plan();
  run_in(home_, "printf foreign >tool");
  EXPECT_FALSE(carry_out(outdated));
  bring_back();
  EXPECT_EQ(states_of(home_)["tool"].mode & ALLPERMS, 0755U);
  EXPECT_EQ(states_of(home_)["kept"].mode & ALLPERMS, 04755U);
}

TEST_F(Home, ARewriteNarrowsTheModeBeforeItWrites) {
  leave_after("printf old >token; chmod 644 token; ln token link");
  run_in(copy_, "chmod 600 token; printf secret >token");
  const Plan made = plan();
  run_in(copy_, "rm token link");
  EXPECT_FALSE(carry_out(made));
  EXPECT_EQ(states_of(home_)["token"].mode & ALLPERMS, 0600U);
}

TEST_F(Home, RefusesAPathThatLeavesTheRoot) {
  for (const char* path : {"../x", "/x", "a/../../x", ""})
    EXPECT_FALSE(make_plan({{}, {{path, {}}}}, given_, *RealFiles::open(home_))) << path;
}

// Makes, rewrites, removes and renames among a few names, so that kinds and names often clash.
void change_at_random(const fs::path& root, std::mt19937& random, int count) {
  const auto any_path = [&] {
    fs::path path = root / std::string(1, "abc"[random() % 3]);
    while (fs::is_directory(fs::symlink_status(path)) && random() % 3 > 0)
      path /= std::string(1, "abc"[random() % 3]);
    return path;
  };
  for (std::error_code refused; count > 0; --count) {
    const fs::path path = any_path();
    const auto choice = random() % 7;
    if (choice == 0) fs::remove_all(path, refused);
    if (choice == 1) fs::rename(path, any_path(), refused);
    if (choice == 2) fs::create_symlink(std::to_string(random()), path, refused);
    if (choice == 3 || choice == 4) fs::create_directory(path, refused);
    if (choice >= 5 && !fs::is_symlink(path)) std::ofstream(path) << random();
  }
}

std::set<std::string> texts_of(const Tree& tree) {
  std::set<std::string> texts;
  for (const auto& [path, text] : tree) texts.insert(text);
  texts.erase("/");
  return texts;
}

TEST_F(Home, AReturnThatIsCutShortIsFinishedAndLosesNothing) {
  for (unsigned seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    fs::remove_all(home_);
    fs::create_directory(home_);
    change_at_random(home_, random, 20);
    leave();
    given_.earlier = {};
    const std::set<std::string> old_texts = texts_of(tree_of(home_));
    const bool is_disturbed = seed % 2 == 1;
    change_at_random(home_, random, is_disturbed ? 5 : 0);
    change_at_random(copy_, random, 12);
    std::set<std::string> new_texts = texts_of(tree_of(home_));
    new_texts.merge(texts_of(tree_of(copy_)));
    std::erase_if(new_texts, [&](const std::string& text) { return old_texts.contains(text); });

    Plan first = plan();
    first.steps.resize(random() % (first.steps.size() + 1));
    ASSERT_TRUE(carry_out(first));
    const Plan second = bring_back();
    EXPECT_THAT(texts_of(tree_of(home_)), testing::IsSupersetOf(new_texts));
    if (is_disturbed) continue;
    EXPECT_THAT(second.clashes, ElementsAre());
    EXPECT_EQ(tree_of(home_), tree_of(copy_));
  }
}

// By the first name of each name's file.
Tree links_of(const fs::path& root) {
  std::map<std::uint64_t, std::string> first_names;
  Tree links;
  for (const auto& [path, state] : states_of(root))
    links[path] = first_names.emplace(state.inode, path).first->second;
  return links;
}

void rename_and_link_at_random(const fs::path& root, std::mt19937& random, int count) {
  for (std::error_code refused; count > 0; --count) {
    change_at_random(root, random, 1);
    std::vector<fs::path> paths{root / "a"};
    for (const auto& [path, text] : tree_of(root)) {
      paths.push_back(root / path);
      if (text == "/") paths.push_back(root / path / "a");
    }
    const fs::path from = paths[random() % paths.size()];
    const fs::path to =
        paths[random() % paths.size()].replace_filename(std::string(1, "abcde"[random() % 5]));
    random() % 3 == 0 ? fs::create_hard_link(from, to, refused) : fs::rename(from, to, refused);
  }
}

TEST_F(Home, RenamesAndLinksThatAreCutShortAreFinished) {
  for (unsigned seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    fs::remove_all(home_);
    fs::create_directory(home_);
    rename_and_link_at_random(home_, random, 20);
    leave();
    given_.earlier = {};
    rename_and_link_at_random(copy_, random, 15);
    Plan first = plan();
    first.steps.resize(random() % (first.steps.size() + 1));
    ASSERT_TRUE(carry_out(first));
    EXPECT_THAT(bring_back().clashes, IsEmpty());
    EXPECT_EQ(tree_of(home_), tree_of(copy_));
    EXPECT_EQ(links_of(home_), links_of(copy_));
  }
}

// One rank works, and leaves an idle sibling behind at each of its moves.
TEST_F(Home, PartedCopiesGiveTheWorkersFilesInAnyOrder) {
  for (unsigned seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    fs::remove_all(home_);
    fs::create_directory(home_);
    change_at_random(home_, random, 10);
    leave();
    ledger_ = {};
    update_ledger();
    std::vector<std::pair<std::string, local::Ledger>> copies;
    for (const std::string name : {"0", "1", "2"}) {
      change_at_random(copy_, random, 6);
      update_ledger();
      duplicate_copy(name);
      copies.emplace_back(name, ledger_);
    }
    const Tree wanted = tree_of(copy_);
    given_ = {.site = seed % 2 == 0 ? Site::kept : Site::regained, .tag = "job"};
    std::ranges::shuffle(copies, random);
    for (const auto& [name, ledger] : copies) {
      fs::remove_all(copy_);
      fs::rename(top_ / name, copy_);
      ledger_ = ledger;
      const Plan made = plan();
      ASSERT_TRUE(carry_out(made));
      given_.earlier = made.history;
    }
    EXPECT_EQ(tree_of(home_), wanted);
  }
}

// Few texts and few times, so that many files are equal and only their links tell them apart.
void link_equal_files_at_random(const fs::path& root, std::mt19937& random, unsigned count) {
  constexpr std::array names{"a", "b", "c", "d", "e", "d/a", "d/b", "e/a"};
  for (std::error_code refused; count > 0; --count) {
    const fs::path from = root / names[random() % names.size()];
    const fs::path to = root / names[random() % names.size()];
    const auto choice = random() % 12;
    if (choice < 3) fs::rename(from, to, refused);
    if (choice == 3) fs::remove_all(from, refused);
    if (choice == 4) fs::create_directory(from, refused);
    if (choice >= 5 && choice < 8) fs::create_hard_link(from, to, refused);
    if (choice == 8) fs::permissions(from, fs::perms(0700 + 050 * (random() % 2)), refused);
    if (choice >= 9 && std::ofstream(from) << random() % 2 << std::flush)
      fs::last_write_time(from, fs::file_time_type(std::chrono::seconds(random() % 2) - 1500000h));
  }
}

TEST_F(Home, ANodeThatComesAgainForAnotherRoleKeepsItsOlderFiles) {
  std::ofstream(home_ / "older") << "input";
  const Tree before = tree_of(home_);
  ASSERT_TRUE(local::list_older_files(home_, 1, {Duration::max(), {"older"}}));
  ASSERT_TRUE(local::list_older_files(home_, 1, {}));
  ASSERT_TRUE(local::set_superseded_files_aside({top_ / "store", {.job = 1, .root = home_}}));
  EXPECT_EQ(tree_of(home_), before);
}

// The first rank leaves with a duplicate. The second works on, leaves too, and works again.
TEST_F(Home, PartedCopiesKeepTheLinksOfEqualFiles) {
  // With the last two, a fifth of the first plan's steps fail, so that the return plans again. With
  // the last, it is cut short before the steps of that plan, and is repeated.
  constexpr std::array seeds{0U, 1U, 2U, 3U, 4U, 5U, 6U, 7U, 340U, 517U, 750U, 986U, 750U, 750U};
  for (const unsigned& seed : seeds) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto work_in = [&](const fs::path& root) {
      for (int tree = 0; tree < 25; ++tree) {
        fs::create_directory(root / std::to_string(tree));
        link_equal_files_at_random(root / std::to_string(tree), random, 2 << (random() % 5));
      }
    };
    fs::remove_all(home_);
    fs::create_directory(home_);
    ledger_ = {};
    work_in(home_);
    leave();
    update_ledger();
    std::vector<std::pair<std::string, Versions>> copies{{"first", versions()}};
    fs::rename(copy_, top_ / "first");
    if (seed % 4 < 3) work_in(home_);
    leave();
    update_ledger();
    given_ = {.ranks_left = unix_time(), .tag = "job"};
    work_in(copy_);
    update_ledger();
    copies.emplace_back("second", versions());
    const auto wanted = std::pair(tree_of(copy_), links_of(copy_));
    fs::rename(copy_, top_ / "second");
    std::ranges::shuffle(copies, random);
    for (const auto& [name, all] : copies) {
      fs::remove_all(copy_);
      fs::rename(top_ / name, copy_);
      Supply failing = supply();
      int plans = 0;
      bool is_away = false;
      std::mt19937 chance(seed);
      const auto move_trees = [&](const fs::path& from, const fs::path& to) {
        for (int tree = 0; tree < 25; ++tree)
          fs::rename(from / std::to_string(tree), to / std::to_string(tree));
      };
      fs::create_directory(top_ / "away");
      if (&seeds.back() - &seed < 2)
        failing.at_point = [&](std::string_view point) {
          plans += point == "home.staged";
          if (std::exchange(is_away, false)) move_trees(top_ / "away", copy_);
          if (plans == 2 && &seed == &seeds.back()) throw std::runtime_error("cut short");
          is_away = plans == 1 && chance() % 5 == 0;
          if (is_away) move_trees(copy_, top_ / "away");
        };
      Result<Plan> made = catching([&] { return merge_into(home_, all, given_, failing); });
      if (is_away) move_trees(top_ / "away", copy_);
      if (!made && &seed == &seeds.back()) made = merge_into(home_, all, given_, supply());
      ASSERT_TRUE(made) << made.error().message;
      given_.earlier = made->history;
    }
    fs::remove_all(home_ / "removed.job");
    EXPECT_THAT(tree_of(home_), testing::ContainerEq(wanted.first));
    EXPECT_THAT(links_of(home_), testing::ContainerEq(wanted.second));
  }
}

}  // namespace
}  // namespace ferry::image::home
