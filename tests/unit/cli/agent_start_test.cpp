#include "cli/launch/agent_start.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <numeric>

#include "net/key_delivery.h"

namespace ferry::cli {
namespace {

// Like srun, this reads no answer while it has requests to write. $1 nodes ask, each with $2.
constexpr const char* script = R"sh(seq -f "ferry-agent-asks n%g $2" "$1"
test "$(wc -l)" = "$1" && seq -f "ferry-agent-listens n%g 7600" "$1")sh";

TEST(AgentStart, AnswersMoreAgentsThanItsPipesHoldLinesFor) {
  constexpr NodeId count = 2000;
  const std::string public_key = net::KeyReceiver().public_key();
  const std::string request = fmt::format(
      "{}{:02x}", public_key, fmt::join(net::Key().sign("key request", as_bytes(public_key)), ""));
  AgentCommand command{AgentCommand::Kind::supervisor,
                       {"timeout", "60", "sh", "-c", script, "sh", std::to_string(count), request},
                       std::vector<NodeId>(count)};
  std::iota(command.nodes.begin(), command.nodes.end(), 0);
  std::vector<protocol::NodeSpec> nodes(count);
  for (NodeId node = 0; node < count; ++node) nodes[node].name = fmt::format("n{}", node + 1);
  net::Loop loop;
  AgentStart start(loop, command, nodes, [&](const Result<>& started) {
    EXPECT_TRUE(started) << started.error().message;
    loop.stop();
  });
  const pid_t pid = start.run(net::Key::random(), STDERR_FILENO).value();
  loop.run();
  waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace ferry::cli
