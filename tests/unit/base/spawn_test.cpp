#include "base/spawn.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/core_dumps.h"
#include "base/fd.h"

namespace ferry {
namespace {

std::string output_of(std::vector<std::string> arguments) {
  Pipe pipe = make_pipe().value();
  const int out = pipe.write_end.get();
  const pid_t pid = spawn({std::move(arguments), {out, out, out}}).value();
  pipe.write_end.reset();
  std::string text = read_to_end(pipe.read_end.get()).value();
  waitpid(pid, nullptr, 0);
  return text;
}

rlim_t own_core_limit() {
  rlimit limits{};
  getrlimit(RLIMIT_CORE, &limits);
  return limits.rlim_cur;
}

TEST(Spawn, NeverLiftsTheParentsCoreLimit) {
  const std::vector<std::string> show{"grep", "core", "/proc/self/limits"};
  const std::string first = output_of(show);
  forbid_core_dumps();
  const rlim_t forbidden = own_core_limit();
  std::atomic<bool> was_lifted = false;
  std::jthread watcher([&](const std::stop_token& token) {
    while (!token.stop_requested()) was_lifted = was_lifted || own_core_limit() != forbidden;
  });
  for (int round = 0; round < 50; ++round) EXPECT_EQ(output_of(show), first);
  EXPECT_FALSE(was_lifted);
}

TEST(Spawn, TheProgramIgnoresAndBlocksNoSignal) {
  const auto before = std::signal(SIGUSR1, SIG_IGN);
  EXPECT_EQ(output_of({"grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status"}),
            "SigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\n");
  std::signal(SIGUSR1, before);
}

TEST(Spawn, SaysWhyAProgramCannotRun) {
  EXPECT_EQ(spawn({{"/absent"}}).error().error_number, ENOENT);
  EXPECT_EQ(spawn({{"true"}, {-1}}).error().error_number, EBADF);
}

}  // namespace
}  // namespace ferry
