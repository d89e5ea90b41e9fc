#include "protocol/tree/vacancy.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace ferry::protocol::tree {
namespace {

bool is_destination(NodeId node, std::span<const NodeStatus> views) {
  return std::ranges::any_of(views, [&](const NodeStatus& view) {
    return view.in_touch &&
           std::ranges::count(view.report.moves, node, &MoveReport::destination) > 0;
  });
}

}  // namespace

std::optional<std::string> find_objection(NodeId node, const std::string& successor,
                                          std::span<const NodeSpec> nodes,
                                          const Overview& overview) {
  const std::string& name = nodes[node].name;
  const auto& [report, in_touch] = overview.nodes[node];
  const auto is_there = [&](const RankView& rank) { return rank.location.node == node; };
  if (overview.facts.ending) return "the job has ended";
  if (!overview.facts.launched) return "the job is still starting";
  if (successor != name && !successor.empty() &&
      std::ranges::count(nodes, successor, &NodeSpec::name) > 0)
    return fmt::format("{} is a node of the job already", successor);
  if (in_touch && report.cordon != Cordon::drained)
    return fmt::format("it is in service; run `ferry drain {}` first", name);
  if (std::ranges::any_of(overview.ranks, is_there) ||
      ((report.has_news_of_files || !report.stores.empty()) && report.cordon != Cordon::drained))
    return "it was lost with ranks or their files, which only that machine can bring back";
  if (!nodes[node].is_vacant() && !std::ranges::all_of(overview.ranks, &RankView::accounted))
    return "some ranks are out of touch, and may have moved there; repeat this when they are back";
  if (is_destination(node, overview.nodes))
    return "a move to it has not ended; repeat this when it has";
  if (nodes[node].generation() == std::numeric_limits<Generation>::max())
    return fmt::format("its place has changed hands {} times, which is the limit",
                       nodes[node].generation());
  return std::nullopt;
}

}  // namespace ferry::protocol::tree
