#include "cli/keep/stuck_ranks.h"

#include <algorithm>

#include "agent/contact.h"
#include "cli/status/inquiry.h"

namespace ferry::cli {
namespace {

DrainPace pace_of(const protocol::NodeReport& report) {
  const auto is_past_prepare = [](const protocol::MoveReport& move) {
    return move.phase != protocol::MovePhase::prepare;
  };
  if (std::ranges::any_of(report.moves, is_past_prepare)) return DrainPace::copies;
  const bool has_ranks = !std::ranges::all_of(report.ranks, &protocol::RankReport::exited);
  return has_ranks && report.drain_under_way && !report.awaits_machine && report.moves.empty()
             ? DrainPace::stands_still
             : DrainPace::unknown;
}

}  // namespace

DrainPace look_at_drain(const std::string& machine) {
  DrainPace pace = DrainPace::unknown;
  for (const Contact& contact : agent::read_contacts()) {
    const auto node = contact.find_node(machine);
    if (!node) continue;
    const Result<protocol::tree::Overview> overview = inquire(contact);
    if (overview && *node < overview->nodes.size())
      pace = std::max(pace, pace_of(overview->nodes[*node].report));
  }
  return pace;
}

}  // namespace ferry::cli
