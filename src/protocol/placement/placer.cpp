#include "protocol/placement/placer.h"

#include <algorithm>
#include <map>

#include "base/timeouts/moves.h"

namespace ferry::protocol::placement {
namespace {

std::vector<MoveReport> moves_of(const Request& request, const Placement& placement) {
  std::map<Rank, std::uint64_t> memory_bytes;
  for (const LeavingGroup& group : request.groups) {
    for (const LeavingRank& each : group.ranks) memory_bytes[each.rank] = each.memory_bytes;
  }
  std::vector<MoveReport> moves;
  moves.reserve(placement.placed.size());
  for (const PlacedRank& each : placement.placed) {
    moves.push_back({.rank = each.rank,
                     .source = request.source,
                     .destination = each.destination,
                     .memory_bytes = memory_bytes.at(each.rank)});
  }
  return moves;
}

}  // namespace

Placement Placer::answer(const JobSpec& spec, const Request& request,
                         std::span<const NodeView> nodes, Instant now) {
  std::erase_if(promises_, [&](const Promise& promise) {
    const NodeSummary& report = nodes[promise.source].report;
    return now >= promise.until || (report.incarnation == promise.ticket.incarnation &&
                                    report.placements_taken >= promise.ticket.serial);
  });
  std::vector<MoveReport> promised;
  for (const Promise& promise : promises_) {
    if (promise.source == request.source && promise.ticket == request.ticket)
      return promise.placement;
    promised.insert(promised.end(), promise.moves.begin(), promise.moves.end());
  }
  if (!share_) share_ = spec.most_ranks_at_launch();
  Placement placement = place(spec, request, nodes, promised, *share_);
  // The command tells each dry run what those before it have planned.
  if (request.dry_run || placement.placed.empty()) return placement;
  promises_.push_back({request.source, request.ticket, placement, moves_of(request, placement),
                       now + timeouts::placement_promise});
  return placement;
}

}  // namespace ferry::protocol::placement
