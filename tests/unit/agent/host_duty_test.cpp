#include "agent/host_duty.h"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace ferry::agent {
namespace {

TEST(HostDuty, AChildThatHasYetToExecuteItsProgramHasNone) {
  const std::string reason = duty_of_node("forking", std::to_string(getpid()));
  HostDuty duty;
  duty.set(reason);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  while (child == 0) pause();
  duty.set("");
  EXPECT_THAT(find_host_duties({}).value(),
              testing::Not(testing::Contains(testing::Field(&FoundDuty::reason, reason))));
  EXPECT_EQ(kill(child, SIGKILL), 0);
  EXPECT_EQ(waitpid(child, nullptr, 0), child);
}

}  // namespace
}  // namespace ferry::agent
