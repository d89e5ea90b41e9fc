#include "protocol/spread/spreader.h"

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "base/timeouts/rejoin.h"
#include "protocol/group.h"
#include "protocol/placement/rooms.h"

namespace ferry::protocol::spread {
namespace {

// The ranks that run on the node, or are on their way there.
std::vector<Rank> residents_of(const NodeSummary& report) {
  std::vector<Rank> ranks;
  for (const RankSpan& span : report.ranks) {
    if (!span.exited) std::ranges::copy(span.ranks(), std::back_inserter(ranks));
  }
  for (const MoveReport& move : report.moves) {
    if (move.destination == report.node) ranks.push_back(move.rank);
  }
  return ranks;
}

// A drain needs the room more than a crowded node does.
bool has_drain(const NodeView& view) {
  return view.in_touch && view.report.drain_under_way;
}

}  // namespace

Spreader::Spreader(const JobSpec& spec, NodeId self)
    : spec_(spec), self_(self), most_at_launch_(spec.most_ranks_at_launch()) {}

std::size_t Spreader::share_of(NodeId node) const {
  return std::min<std::size_t>(most_at_launch_, spec_.nodes[node].slots);
}

void Spreader::check(const NodeState& node, Instant now) {
  if (moving_) return;
  const bool has_opening = std::exchange(openings_, node.openings) != node.openings;
  const bool wants_room = !movable_groups(node).empty();
  if (has_opening || !wants_room) view_interval_ = {}, next_view_ = now;
  if (!wants_room) return candidate_.reset();
  if (now < next_view_ || std::exchange(awaits_view_, true)) return;
  actions_.emplace_back(RequestClusterView{});
}

// The groups that may leave, by the node on which they started. The node's own group stays.
std::vector<std::vector<Rank>> Spreader::movable_groups(const NodeState& node) const {
  if (!node.is_idle || !is_crowded(node.running.size())) return {};
  std::map<NodeId, std::vector<Rank>> by_first_node;
  for (const auto& each : node.running)
    by_first_node[spec_.first_nodes[each.rank]].push_back(each.rank);
  by_first_node.erase(self_);
  for (const auto& each : node.running) {
    if (each.must_stay) by_first_node.erase(spec_.first_nodes[each.rank]);
  }
  std::vector<std::vector<Rank>> groups;
  groups.reserve(by_first_node.size());
  for (const auto& [first_node, group] : by_first_node) groups.push_back(group);
  for (const auto& [first_node, group] : by_first_node) {
    if (spec_.independent_ranks && group.size() > 1) groups.push_back({group.back()});
  }
  return groups;
}

void Spreader::on_cluster_view(std::span<const NodeView> nodes, const NodeState& node,
                               Instant now) {
  FERRY_CHECK(awaits_view_ && !moving_);
  awaits_view_ = false;
  for (std::vector<Rank>& group : movable_groups(node)) {
    if (const NodeView* best = choose(nodes, group, node.running.size(), now))
      return propose(*best, std::move(group), std::ranges::none_of(nodes, has_drain), now);
  }
  candidate_.reset();
  view_interval_ = std::clamp(2 * view_interval_, timeouts::spread_view_interval_min,
                              timeouts::spread_view_interval_max);
  next_view_ = now + view_interval_;
}

bool Spreader::has_room(const NodeView& view, std::size_t count, std::size_t running,
                        Instant now) const {
  const NodeSummary& report = view.report;
  if (!view.in_touch || report.node == self_ || report.node >= spec_.node_count()) return false;
  const auto failure = failures_.find(report.node);
  if (failure != failures_.end() && failure->second.incarnation == report.incarnation &&
      now < failure->second.until)
    return false;
  const std::size_t afterwards = residents_of(report).size() + count;
  return report.cordon == Cordon::open && !report.is_suspect && report.free_slots >= count &&
         (afterwards <= share_of(report.node) || afterwards < running);
}

// Prefers the node that would be least crowded, then that with the rest of the group, and then one
// that is in use, which leaves spares empty. Ties go to the group's first node or the next after
// it, so that groups choose differently.
const NodeView* Spreader::choose(std::span<const NodeView> nodes, std::span<const Rank> group,
                                 std::size_t running, Instant now) const {
  const NodeId first_node = spec_.first_nodes[group.front()];
  const auto is_of_group = [&](Rank rank) {
    return rank < spec_.rank_count() && spec_.first_nodes[rank] == first_node;
  };
  const auto cost = [&](const NodeSummary& report) {
    const std::vector<Rank> residents = residents_of(report);
    return std::tuple(std::max(residents.size() + group.size(), most_at_launch_),
                      std::ranges::none_of(residents, is_of_group), residents.empty(),
                      (report.node + spec_.node_count() - first_node) % spec_.node_count());
  };
  const bool needs_same_disks = !may_part_groups(spec_, spec_.accepted) &&
                                placement::is_scattered(spec_, group, self_, nodes);
  const NodeView* best = nullptr;
  for (const NodeView& view : nodes) {
    if (needs_same_disks && !share_every_disk(view.report.disks, nodes[self_].report.disks))
      continue;
    if (has_room(view, group.size(), running, now) &&
        (!best || cost(view.report) < cost(best->report)))
      best = &view;
  }
  return best;
}

void Spreader::propose(const NodeView& view, std::vector<Rank> group, bool is_calm, Instant now) {
  const NodeSummary& report = view.report;
  if (!is_calm || !candidate_ || candidate_->incarnation != report.incarnation)
    candidate_ = {report.node, report.incarnation, now};
  next_view_ = now + timeouts::spread_view_interval_min;
  if (now - candidate_->since < timeouts::spread_delay) return;
  moving_ = true;
  actions_.emplace_back(Move{std::move(group), report.node});
}

void Spreader::on_move_ended(bool arrived, Instant now) {
  FERRY_CHECK(moving_ && candidate_);
  moving_ = false;
  const Candidate tried = *std::exchange(candidate_, std::nullopt);
  if (arrived) return (void)failures_.erase(tried.node);
  Failure& failure = failures_[tried.node];
  const Duration delay = failure.incarnation == tried.incarnation ? 2 * failure.delay : 0s;
  failure = {tried.incarnation,
             std::clamp(delay, timeouts::spread_retry_min, timeouts::spread_retry_max)};
  failure.until = now + failure.delay;
}

}  // namespace ferry::protocol::spread
