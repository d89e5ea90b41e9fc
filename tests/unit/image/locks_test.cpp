// The instant in which a lock belongs to neither copy of the process.
#include "image/descriptors/locks.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "image/proc.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

class Locks : public testing::Test {
 protected:
  Hosted hold(std::uint64_t file_bytes, const std::string& range) const {
    return python(fmt::format(R"(
file = open('{}', 'w'); file.truncate({}); fcntl.lockf(file, fcntl.LOCK_EX, {})
ready(); input(); print('runs on'))",
                              path, file_bytes, range));
  }

  Result<> move_while_another_writes(Hosted& hosted, off_t offset) const {
    Move attempt(hosted);
    must(attempt.copy(Route()));
    EXPECT_EQ(pwrite(must(open_file(path, O_WRONLY)).get(), "x", 1, offset), 1);
    return attempt.commit();
  }

  static bool takes_write_lock(const Fd& file) {
    const struct flock whole{F_WRLCK};
    return fcntl(file.get(), F_OFD_SETLK, &whole) == 0;
  }

  TemporaryDirectory directory;
  std::string path = directory.path + "/locked";
};

TEST_F(Locks, OneThatOnlyAMappingHoldsIsRefused) {
  for (const std::string_view lock :
       {"flock(file, fcntl.LOCK_SH)", "fcntl(file, fcntl.F_OFD_SETLK, bytes(32))"}) {
    const std::string script = fmt::format(R"(
import ctypes
file = open('{}', 'w+'); file.truncate(4096); fcntl.{}
ctypes.CDLL(None).mmap(None, 4096, 1, 2, file.fileno(), None)
)",
                                           path, lock);
    // One at a time, since the kernel does not show whose an F_OFD_SETLK lock is.
    const auto error_after = [&](const std::string& step) {
      Hosted hosted = python(script + step + "; ready(); input()");
      return error_of(Move(hosted).copy(Route()));
    };
    EXPECT_THAT(error_after("file.close()"), HasSubstr("through a mapping alone"));
    constexpr int map_private_locked = MAP_PRIVATE | MAP_LOCKED;
    EXPECT_THAT(
        error_after(fmt::format("import mmap; m = mmap.mmap(file.fileno(), 0, {}); m[0] = 1",
                                map_private_locked)),
        HasSubstr("both locked and mapped"));
    Hosted still_open = python(script + "ready(); input()");
    move(still_open);
  }
}

// The last reading is repeated. Each number says how often the list shows the process's one lock.
Result<> check_with_readings(std::vector<int> readings, bool has_descriptor) {
  const File file{.path = "/data", .stamp = {.inode = 77}};
  std::vector<Descriptor> descriptors(has_descriptor ? 1 : 0);
  for (Descriptor& descriptor : descriptors)
    descriptor.locks.push_back({.kind = Lock::Kind::flock, .inode = 77});
  return check_no_lock_through_mapping(359, {file}, descriptors, [&] {
    std::string list;
    for (int line = 0; line < readings.front(); ++line)
      list += "1: FLOCK ADVISORY READ 359 00:13:77 0 EOF\n";
    if (readings.size() > 1) readings.erase(readings.begin());
    return list;
  });
}

TEST(LockList, ASkippedLineHidesNoLock) {
  EXPECT_THAT(error_of(check_with_readings({0, 0, 1}, false)), HasSubstr("through a mapping"));
}

TEST(LockList, ASkippedLineHidesNoWaiter) {
  std::string list;
  while (list.size() < 5000) list += "1: OFDLCK ADVISORY READ -1 00:13:5 0 EOF\n";
  int readings = 0;
  const auto skips_twice = [&] {
    return ++readings == 3 ? list + "2: -> FLOCK ADVISORY WRITE 359 00:13:77 0 EOF\n" : list;
  };
  EXPECT_THAT(must(awaited_files(skips_twice)), testing::ElementsAre("00:13:77"));
}

TEST(LockList, ARepeatedLineIsNoSecondLock) {
  must(check_with_readings({2, 1, 2, 1}, true));
}

TEST(LockList, OneThatKeepsChangingIsATransientObstacle) {
  std::vector<int> readings(1000);
  for (std::size_t i = 0; i < readings.size(); i += 2) readings[i] = 1;
  const Result<> checked = check_with_readings(readings, true);
  ASSERT_THAT(error_of(checked), HasSubstr("keeps changing"));
  EXPECT_TRUE(checked.error().transient);
}

TEST_F(Locks, ChangeDeepInALockedPartIsNoticed) {
  Hosted hosted = hold(8 * mebibyte, "4 << 20, 100");
  EXPECT_THAT(error_of(move_while_another_writes(hosted, 4 * mebibyte + 99)),
              HasSubstr("another process changed"));
}

TEST_F(Locks, ChangeDeepInALockedFileIsNoticed) {
  for (const off_t size : {8 * mebibyte, 100 * gibibyte}) {
    Hosted hosted = hold(size, "0");
    move(hosted);
    EXPECT_THAT(error_of(move_while_another_writes(hosted, size - 1)),
                HasSubstr("another process changed"));
  }
}

TEST_F(Locks, ChangeBesideALockedPartIsNoHarm) {
  Hosted hosted = hold(mebibyte, "4 << 20, 100");
  must(move_while_another_writes(hosted, 4 * mebibyte + 100));
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST_F(Locks, AppendingIsOnlyWarnedOf) {
  for (const off_t size : {0 * mebibyte, mebibyte, 100 * gibibyte}) {
    Hosted hosted = hold(size, "0");
    Move attempt(hosted);
    must(attempt.copy(Route()));
    must(write_all(must(open_file(path, O_WRONLY | O_APPEND)).get(), as_bytes("line\n")));
    must(attempt.commit());
    EXPECT_THAT(attempt.restorer->warning(), HasSubstr("appended to " + path));
  }
}

TEST_F(Locks, ChangeByAnotherRankProvesNothing) {
  Hosted hosted = hold(mebibyte, "0");
  Move attempt(hosted);
  attempt.lock_news.written_by_other_ranks = {path};
  must(attempt.copy(Route()));
  directory.write("locked", "by a rank that takes no lock");
  must(attempt.commit());
  EXPECT_EQ(attempt.restorer->warning(), "");
}

TEST_F(Locks, ProcessThatTakesTheLockInTheGapIsNoticed) {
  Hosted hosted = hold(0, "0");
  Move attempt(hosted);
  must(attempt.copy(Route()));
  must(attempt.restorer->publish());
  attempt.lock_news.source_unlocked = attempt.checkpointer.unlock();
  const Fd intruder = must(open_file(path, O_RDWR));
  ASSERT_TRUE(takes_write_lock(intruder));
  EXPECT_THAT(error_of(attempt.finish()), HasSubstr("outside the job took the lock on " + path));
}

TEST_F(Locks, ExclusiveLockOfAReadableDescriptorIsNeverFree) {
  Hosted hosted = python(fmt::format(
      "file = open('{}', 'w+'); fcntl.lockf(file, fcntl.LOCK_EX); ready(); input()", path));
  const Fd stranger = must(open_file(path, O_RDWR));
  Move attempt(hosted);
  must(attempt.copy(Route()));
  must(attempt.restorer->publish());
  attempt.lock_news.source_unlocked = attempt.checkpointer.unlock([&] {
    EXPECT_FALSE(takes_write_lock(stranger));
    must(attempt.restorer->share_locks(attempt.lock_news));
  });
  EXPECT_FALSE(takes_write_lock(stranger));
  must(attempt.finish());
  const struct flock for_reading{F_RDLCK};
  EXPECT_NE(fcntl(stranger.get(), F_OFD_SETLK, &for_reading), 0);
}

TEST_F(Locks, SharedLockIsNeverFree) {
  Hosted hosted = python(fmt::format(
      "file = open('{}', 'w+'); fcntl.lockf(file, fcntl.LOCK_SH); ready(); input()", path));
  Move attempt(hosted);
  must(attempt.copy(Route()));
  NfsWriters none({}, NfsAttributes::current);
  EXPECT_TRUE(attempt.checkpointer.shared_files(none).locked.empty());
  must(attempt.restorer->publish());
  attempt.lock_news.source_unlocked = attempt.checkpointer.unlock();
  EXPECT_FALSE(takes_write_lock(must(open_file(path, O_RDWR))));
  must(attempt.finish());
}

TEST_F(Locks, ProcessIsFrozenOutsideItsCriticalSections) {
  const Hosted hosted = python(fmt::format(R"(
file = open('{}', 'w'); ready()
while True:
    fcntl.lockf(file, fcntl.LOCK_EX, 8); time.sleep(0.03)
    fcntl.lockf(file, fcntl.LOCK_UN, 8); time.sleep(0.01))",
                                           path));
  for (int round = 0; round < 10; ++round) {
    const std::string info = proc_path(hosted.process->pid(), "fdinfo/3");
    Checkpointer checkpointer(*hosted.process);
    must(checkpointer.inspect());
    await_in(info, "lock:");
    must(checkpointer.freeze());
    EXPECT_THAT(must(read_file(info)), testing::Not(HasSubstr("lock:")));
    checkpointer.thaw();
  }
}

}  // namespace
}  // namespace ferry::image
