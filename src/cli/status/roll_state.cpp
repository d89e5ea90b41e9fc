#include "cli/status/roll_state.h"

#include <fmt/format.h>

#include "base/hostlist.h"

namespace ferry::cli {
namespace {

using Phase = protocol::ledger::RollStep::Phase;

const char* state_of(Phase phase) {
  if (phase == Phase::returned) return "done";
  if (phase == Phase::running) return "running";
  return phase == Phase::failed ? "failed" : "returning";
}

}  // namespace

Json roll_as_json(const agent::Contact& job, const protocol::tree::Overview& overview) {
  protocol::ledger::Ledger ledger;
  ledger.merge(overview.ledger_entries);
  if (ledger.roll_lead().term == 0) return nullptr;
  Json names;
  for (const char* state : {"done", "running", "returning", "failed"}) names[state] = Json::array();
  for (const NodeId node : job.all_nodes()) {
    const protocol::ledger::RollStep step = ledger.roll_step(node);
    const bool is_done = ledger.has_rolled(node, ledger.roll_lead().roll);
    const bool is_held =
        step.is_unfinished() && ledger.is_held(node, protocol::ledger::Holder::roll);
    if (is_done || is_held) names[state_of(step.phase)].push_back(job.nodes[node].name);
  }
  return names;
}

std::string roll_line(const agent::Contact& job, const protocol::tree::Overview& overview) {
  const Json roll = roll_as_json(job, overview);
  std::vector<std::string> parts;
  bool holds_any = false;
  for (const auto& [state, names] : roll.items()) {
    if (names.empty()) continue;
    parts.push_back(
        fmt::format("{} {}", compress_hostlist(names.get<std::vector<std::string>>()), state));
    holds_any |= state != "done";
  }
  return holds_any ? fmt::format("roll: {}\n", fmt::join(parts, ", ")) : "";
}

}  // namespace ferry::cli
