#include <gmock/gmock.h>

#include "image/local/spool.h"
#include "image/local/way_back.h"
#include "unit/image/local_copy.h"

namespace ferry::image::local {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The first wave has taken the files `log` and `input`, and `ahead` of a rank that has left.
class PartedFiles : public testing::Test {
 protected:
  PartedFiles() {
    files.change_and_pass("for name in log input ahead; do echo one >$name; done; touch -d @9 *");
    wave = {{id_of("log")}, {id_of("input")}, {id_of("ahead")}};
    files.receiver.keep_names_whole();
    run_shell(files.copy(), "echo two >>ahead");
  }

  FileId id_of(const std::string& name) const { return status_at(files.top.get(), name)->id; }
  std::string at_source(const std::string& script) const {
    return shell_output(files.source.path, script);
  }
  std::string in_copy(const std::string& script) const {
    return shell_output(files.copy(), script);
  }

  Result<> send_later_wave() {
    auto pass = FERRY_TRY(files.sender.plan_again(
        wave, [&] { return walk(files.top.get(), {.root = files.source.path}); }));
    std::set<std::string> unheard;
    return at_both_ends(
        [&](Stream& stream) { return files.sender.send_again(stream, std::move(pass.value())); },
        [&](Stream& stream) {
          return files.receiver.receive(stream, {{}, unheard}).map([](const auto&) {});
        });
  }

  std::shared_ptr<WayBack::Changes> come_back() {
    auto copied = std::make_shared<std::vector<CopiedFile>>();
    files.receiver.add_copied_files(*copied);
    std::vector<HeldRoot> roots;
    roots.push_back({{files.destination.path, {.root = files.source.path}}});
    const Store store(std::move(roots), {});
    const PartedCopy copy{0, {{3, {*wave.of_other_ranks.begin()}}}, copied};
    std::shared_ptr<WayBack::Changes> changes;
    must(at_both_ends(
        [&](Stream& stream) { return send_back(stream, copy, &store, std::array{3U}); },
        [&](Stream& stream) {
          return way_back.receive(stream, nullptr, UINT64_MAX, warnings).map([&](auto it) {
            changes = it;
          });
        }));
    return changes;
  }

  LocalCopy files{"/var/tmp"};
  WaveFiles wave;
  WayBack way_back;
  std::set<std::string> warnings;
};

TEST_F(PartedFiles, ALaterWaveKeepsInodesAndTakesAChangedInput) {
  const std::string inodes = in_copy("ls -Ai");
  at_source("echo two >>log; echo more >>input");
  must(send_later_wave());
  EXPECT_EQ(in_copy("cat log input ahead"), "one\ntwo\none\nmore\none\ntwo\n");
  EXPECT_EQ(in_copy("ls -Ai"), inodes);
}

TEST_F(PartedFiles, ALaterWaveFollowsItsOwnFilesToTheirNewNames) {
  const std::string inode = in_copy("stat -c %i log");
  at_source("echo two >>log; mkdir -p old/logs; mv log ahead old/logs; : >log; rm input");
  must(send_later_wave());
  EXPECT_EQ(in_copy("find . -type f | sort"), "./ahead\n./old/logs/log\n");
  EXPECT_EQ(in_copy("cat old/logs/log ahead"), "one\ntwo\none\ntwo\n");
  EXPECT_EQ(in_copy("stat -c %i old/logs/log"), inode);
}

TEST_F(PartedFiles, ALaterWaveNeverTakesTheNameOfAnotherRanksFile) {
  at_source("mv log ahead");
  EXPECT_FALSE(send_later_wave());
  EXPECT_EQ(in_copy("cat ahead"), "one\ntwo\n");
}

TEST_F(PartedFiles, TheWayBackChangesNothingBeforeItsCommitAndCanBeUndone) {
  auto changes = come_back();
  EXPECT_EQ(at_source("cat ahead"), "one\n");
  must(way_back.write_changes());
  EXPECT_EQ(at_source("cat ahead"), "one\ntwo\n");
  changes.reset();
  EXPECT_EQ(at_source("cat ahead; stat -c %Y ahead; ls -A"), "one\n9\nahead\ninput\nlog\n");
  changes = come_back();
  must(way_back.write_changes());
  way_back.keep_changes();
  changes.reset();
  EXPECT_EQ(at_source("cat ahead; ls -A"), "one\ntwo\nahead\ninput\nlog\n");
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(PartedFiles, TheWayBackKeepsTheInodeAndTheMode) {
  at_source("chmod 444 ahead");
  const auto changes = come_back();
  must(way_back.write_changes());
  way_back.keep_changes();
  EXPECT_TRUE(wave.of_other_ranks.contains(id_of("ahead")));
  EXPECT_EQ(at_source("cat ahead; stat -c %a ahead"), "one\ntwo\n444\n");
}

TEST_F(PartedFiles, TheWayBackKeepsWhatAScriptHasWrittenOnce) {
  at_source("echo script >>ahead");
  come_back();
  come_back();
  EXPECT_EQ(at_source("cat ahead ahead.before-ferry-*"), "one\ntwo\none\nscript\n");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("ahead.before-ferry-")));
}

TEST_F(PartedFiles, TheWayBackMakesARenamedFileAnew) {
  at_source("mv ahead ahead.1");
  come_back();
  EXPECT_EQ(at_source("cat ahead ahead.1"), "one\ntwo\none\n");
}

TEST_F(PartedFiles, AFileHasNoNameWhileItIsHalfWritten) {
  const std::string path = files.source.path + "/log";
  const Fd file = must(open_file(path, O_RDWR));
  OldVersion old =
      must(OldVersion::put_in_place_of(file.get(), *status_at(file.get(), ""), path, 4));
  ASSERT_EQ(pwrite(file.get(), "two", 3, 0), 3);
  EXPECT_EQ(at_source("cat log; stat -c %Y log"), "one\n9\n");
  must(old.give_way_to(file.get()));
  EXPECT_EQ(at_source("cat log"), "two\n");
}

TEST_F(PartedFiles, ASpoolLeavesRoomOnItsDisk) {
  const int top = files.top.get();
  EXPECT_TRUE(Spool::create(top, mebibyte, UINT64_MAX, "here"));
  EXPECT_FALSE(Spool::create(top, free_bytes_at(top) / 3 * 2, UINT64_MAX, "here"));
}

TEST(Spool, LeavesRoomInTheMemoryOfItsNodeIfItIsOnATmpfs) {
  const Fd shm = must(open_file("/dev/shm", O_PATH | O_DIRECTORY));
  EXPECT_FALSE(Spool::create(shm.get(), 2 * mebibyte, 4 * mebibyte, "here"));
  Spool spool = must(Spool::create(shm.get(), mebibyte, 4 * mebibyte, "here"));
  must(spool.write(Bytes(2 * mebibyte)));
  EXPECT_EQ(spool.memory_bytes(), 3 * mebibyte);
  EXPECT_FALSE(spool.write(Bytes(1)));
}

}  // namespace
}  // namespace ferry::image::local
