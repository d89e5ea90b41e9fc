#include "cli/status/host_status.h"

#include <unistd.h>

#include "agent/daemon/closed_host.h"
#include "base/fd.h"
#include "base/json.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "cli/command_line.h"
#include "cli/host/host_orders.h"

namespace ferry::cli {
namespace {

using agent::NodeOfJob;

std::string_view state_of(const NodeOfJob& node) {
  if (node.cordon == protocol::Cordon::open) return node.rank_count > 0 ? "active" : "spare";
  return node.cordon == protocol::Cordon::drained ? "drained" : "draining";
}

std::string as_lines(const LocalAgent& agent, const NodeOfJob& node) {
  std::string text =
      fmt::format("{} is {}, with {} rank{}\n", name_in_job(agent, node.job, node.node),
                  state_of(node), node.rank_count, node.rank_count == 1 ? "" : "s");
  if (node.unmovable_count > 0)
    text += fmt::format("  {} cannot move: {}\n", node.unmovable_count, escaped(node.obstacle));
  if (!node.why_it_must_stay_on.empty())
    text += fmt::format("  it must stay on: {}\n", escaped(node.why_it_must_stay_on));
  return text;
}

Json as_json(const LocalAgent& agent, const NodeOfJob& node) {
  return {{"user", agent.user},
          {"pid", agent.pid},
          {"job", escaped(node.job)},
          {"node", escaped(node.node)},
          {"state", state_of(node)},
          {"rank_count", node.rank_count},
          {"unmovable_count", node.unmovable_count},
          {"obstacle", escaped(node.obstacle)},
          {"must_stay_on", escaped(node.why_it_must_stay_on)}};
}

}  // namespace

Result<int> show_host_status(bool json) {
  const Instant limit = Clock::now() + timeouts::local_agent_answer;
  auto [packets, failures] = give_to_local_agents(agent::StatusOrder{}, limit, limit);
  std::string text;
  Json jobs = Json::array();
  for (const auto& [agent, packet] : packets) {
    const Result<NodeOfJob> node = decode<NodeOfJob>(packet);
    if (!node) {
      failures.push_back(describe(agent, {"it runs another version of ferry"}));
      continue;
    }
    text += as_lines(agent, *node);
    jobs.push_back(as_json(agent, *node));
  }
  const bool is_closed = agent::is_host_closed();
  if (jobs.empty() && failures.empty()) text += "no job runs on this host\n";
  if (is_closed) text += fmt::format("{}\n", agent::closed_host_advice);
  if (json) {
    text = to_line({{"takes_new_jobs", !is_closed},
                    {"jobs", jobs},
                    {"error", fmt::format("{}", fmt::join(failures, "; "))}});
  }
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(text)));
  for (const std::string& failure : failures) say("{}", failure);
  return failures.empty() ? 0 : exit_failure;
}

}  // namespace ferry::cli
