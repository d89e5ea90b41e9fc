#include <sys/resource.h>
#include <sys/wait.h>

#include <thread>

#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

bool vanishes(const std::string& path) {
  for (int waited = 0; waited < timeout_milliseconds && std::filesystem::exists(path); ++waited) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return !std::filesystem::exists(path);
}

TEST(Process, ReportsItsExitStatus) {
  const Hosted hosted = Hosted::shell("read line; exit $line");
  EXPECT_FALSE(hosted.process->wait_status());
  must(write_all(hosted.input.get(), as_bytes("7\n")));
  EXPECT_EQ(hosted.wait(), W_EXITCODE(7, 0));
}

TEST(Process, TakesSignals) {
  const Hosted hosted = Hosted::start({{"sleep", "1000"}});
  hosted.process->send_signal(SIGTERM);
  EXPECT_EQ(hosted.wait(), SIGTERM);
}

TEST(Process, MissingProgramGivesItsErrorNumber) {
  const auto process = Process::start({{"/no/such/program"}}, Hosted().make_host_resources());
  ASSERT_FALSE(process);
  EXPECT_EQ(process.error().error_number, ENOENT);
}

TEST(Process, PidsDifferBetweenTheHostsOfAJob) {
  for (const std::uint32_t index : {0, 3, 6}) {
    const Hosted hosted = Hosted::start(
        {.arguments = {"sh", "-c", "echo $$; cat /proc/sys/kernel/pid_max; read line"},
         .job = 1,
         .index = index,
         .count = 7,
         .seat = keeper::Seat{index, 1, index, 7}});
    const int pid = std::stoi(hosted.read_line());
    EXPECT_EQ(pid % 7, index);
    const bool has_few_pids = std::stoi(hosted.read_line()) < keeper::large_pid_max;
    EXPECT_EQ(pid, has_few_pids ? 1001 + index : hosted.process->pid());
  }
}

// The limit kills the host as it writes the keeper's orders.
void start_and_die(const std::string& scratch_directory) {
  const rlimit nothing{};
  setrlimit(RLIMIT_CORE, &nothing);
  setrlimit(RLIMIT_FSIZE, &nothing);
  std::ignore = Process::start({{"true"}}, {.scratch_directory = scratch_directory});
}

TEST(Process, HostThatDiesWhileItStartsOneLeavesNoScratchDirectory) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // which runs all this again in a new process
  setenv("FERRY_TEST_DIRECTORY", Hosted().scratch_directory.c_str(), 0);
  const std::string directory = getenv("FERRY_TEST_DIRECTORY");
  EXPECT_EXIT(start_and_die(directory), testing::KilledBySignal(SIGXFSZ), "");
  EXPECT_TRUE(vanishes(directory));
}

class EitherWay : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Movable, EitherWay, testing::Bool());

TEST_P(EitherWay, DroppingLeavesNoDescendantAndNoScratchDirectory) {
  const std::string script = "touch $FERRY_SCRATCH/file && echo up; setsid sleep 1000 & sleep 1000";
  Hosted hosted = Hosted::start({.arguments = {"sh", "-c", script}, .movable = GetParam()});
  ASSERT_EQ(hosted.read_line(), "up");
  const std::string entry = fmt::format("/proc/{}", hosted.process->pid());
  EXPECT_EQ(must(read_file(entry + "/comm")), "sh\n");
  hosted.process.reset();
  EXPECT_EQ(hosted.read_line(), "");  // the end of the pipe, which every descendant held
  EXPECT_TRUE(vanishes(entry));
  EXPECT_TRUE(vanishes(hosted.scratch_directory));
}

}  // namespace
}  // namespace ferry::image
