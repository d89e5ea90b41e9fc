#include "net/file_worker.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <thread>

#include "base/fd.h"

namespace ferry::net {
namespace {

using testing::HasSubstr;

// Opening a named pipe blocks as a file on a hung server does, until the test opens the other end.
class FileWorkerTest : public testing::Test {
 protected:
  FileWorkerTest() {
    mkfifo(path.c_str(), 0600);
    worker.set_time_limit(timeouts::failed_move_work);
  }
  ~FileWorkerTest() override { unlink(path.c_str()); }

  Result<> run(std::function<Result<>()> work) {
    Result<> outcome;
    worker.run(std::move(work), [&](Result<> result) {
      outcome = std::move(result);
      loop.stop();
    });
    loop.run();
    return outcome;
  }

  void recover() {
    const Result<Fd> other_end = open_file(path, O_RDWR);
    Timer poll(loop);
    poll.every(1ms, [&] {
      if (!worker.hang()) loop.stop();
    });
    loop.run();
  }

  const std::string path = fmt::format("{}ferry-hangs-{}", testing::TempDir(), getpid());
  Loop loop;
  FileWorker worker{loop};
};

TEST_F(FileWorkerTest, AbandonsBlockedWorkAndNamesItsPath) {
  const auto knew = std::make_shared<std::atomic<bool>>(false);
  const Result<> outcome = run([path = path, knew] {
    std::ignore = open_file(fmt::format("/proc/{}/root{}", getpid(), path), O_RDONLY);
    *knew = !check_not_abandoned();
    return Result<>();
  });
  ASSERT_FALSE(outcome);
  EXPECT_TRUE(is_hang(outcome.error()));
  EXPECT_THAT(outcome.error().message, testing::StartsWith(path + " has not answered"));
  recover();
  EXPECT_TRUE(*knew);
}

TEST_F(FileWorkerTest, BlamesNoFileSystemForWorkThatIsOnlyBusy) {
  const auto may_end = std::make_shared<std::atomic<bool>>(false);
  worker.run([may_end] {
    while (!*may_end) continue;
  });
  worker.abandon();
  const Result<> outcome = run([] { return Result<>(); });
  *may_end = true;
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("has not ended yet"));
}

TEST_F(FileWorkerTest, StartsNoWorkBehindAHangButCleansUp) {
  EXPECT_FALSE(run([path = path] { return open_file(path, O_RDONLY).map([](Fd) {}); }));
  const auto steps = std::make_shared<std::string>();
  EXPECT_FALSE(run([steps] { return *steps += "work", Result<>(); }));
  worker.run([steps] { *steps += "clean-up"; });
  recover();
  EXPECT_EQ(*steps, "clean-up");
  EXPECT_TRUE(run(check_not_abandoned));
}

TEST_F(FileWorkerTest, WatchesTheThreadsThatWorkStarts) {
  const Result<> outcome = run([path = path] {
    const std::jthread helper([&, watch = HangWatch::current()] {
      const WatchedThread watched(watch);
      std::ignore = open_file(path, O_RDONLY);
    });
    return Result<>();
  });
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr(path));
  recover();
}

TEST_F(FileWorkerTest, WaitsForWorkThatSleepsOrComputes) {
  EXPECT_TRUE(run([] {
    std::this_thread::sleep_for(2s);
    for (const Instant until = Clock::now() + 2s; Clock::now() < until;) continue;
    return Result<>();
  }));
}

TEST_F(FileWorkerTest, WaitsForOneLongCallThatGetsOn) {
  Timer recovery(loop);
  Result<Fd> other_end;
  recovery.after(2s, [&] { other_end = open_file(path, O_RDWR); });
  EXPECT_TRUE(run([path = path] {
    const WorkingAt working(path, [count = std::uint64_t{}]() mutable { return ++count; });
    return open_file(path, O_RDONLY).map([](Fd) {});
  }));
}

}  // namespace
}  // namespace ferry::net
