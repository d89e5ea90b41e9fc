#include "cli/keep/stuck_ranks.h"

#include <algorithm>

#include "agent/contact.h"
#include "cli/status/inquiry.h"

namespace ferry::cli {
namespace {

bool has_ranks(const protocol::NodeReport& report) {
  return !std::ranges::all_of(report.ranks, &protocol::RankReport::exited);
}

DrainPace pace_of(const protocol::NodeReport& report) {
  const auto is_past_prepare = [](const protocol::MoveReport& move) {
    return move.phase != protocol::MovePhase::prepare;
  };
  if (std::ranges::any_of(report.moves, is_past_prepare)) return DrainPace::copies;
  return has_ranks(report) && report.drain_under_way && !report.awaits_machine &&
                 report.moves.empty()
             ? DrainPace::stands_still
             : DrainPace::unknown;
}

}  // namespace

RunsOnMachine look_at_runs(const std::string& machine) {
  RunsOnMachine runs;
  for (const Contact& contact : agent::read_contacts()) {
    const auto node = contact.find_node(machine);
    if (!node) continue;
    const Result<protocol::tree::Overview> overview = inquire(contact);
    if (!overview || *node >= overview->nodes.size()) continue;
    const protocol::NodeReport& report = overview->nodes[*node].report;
    runs.pace = std::max(runs.pace, pace_of(report));
    if (has_ranks(report) && !overview->facts.ending) runs.live.insert(contact.credentials.job);
  }
  return runs;
}

}  // namespace ferry::cli
