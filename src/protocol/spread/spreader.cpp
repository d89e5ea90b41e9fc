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
  if (!wants_room) return vacancies_.clear();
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
  note_vacancies(nodes, node.running.size(), now);
  for (std::vector<Rank>& group : movable_groups(node)) {
    std::vector<NodeId> best = find_best(nodes, group, node.running.size(), now);
    if (best.empty()) continue;
    const Candidate candidate = share_out(nodes, std::move(best), spec_.first_nodes[group.front()]);
    return propose(candidate, std::move(group), now);
  }
  vacancies_.clear();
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

void Spreader::note_vacancies(std::span<const NodeView> nodes, std::size_t running, Instant now) {
  std::map<NodeId, Vacancy> earlier = std::exchange(vacancies_, {});
  if (std::ranges::any_of(nodes, has_drain)) earlier.clear();
  for (const NodeView& view : nodes) {
    if (!has_room(view, 1, running, now)) continue;
    const auto known = earlier.find(view.report.node);
    const bool lasts =
        known != earlier.end() && known->second.incarnation == view.report.incarnation;
    vacancies_[view.report.node] = lasts ? known->second : Vacancy{view.report.incarnation, now};
  }
}

// Prefers the nodes that would be least crowded, then those with the rest of the group, and then
// those that are in use, which leaves spares empty.
std::vector<NodeId> Spreader::find_best(std::span<const NodeView> nodes,
                                        std::span<const Rank> group, std::size_t running,
                                        Instant now) const {
  const NodeId first_node = spec_.first_nodes[group.front()];
  const auto is_of_group = [&](Rank rank) {
    return rank < spec_.rank_count() && spec_.first_nodes[rank] == first_node;
  };
  const bool needs_same_disks = !may_part_groups(spec_, spec_.accepted) &&
                                placement::is_scattered(spec_, group, self_, nodes);
  std::map<std::tuple<std::size_t, bool, bool>, std::vector<NodeId>> by_cost;
  for (const NodeView& view : nodes) {
    if (needs_same_disks && !share_every_disk(view.report.disks, nodes[self_].report.disks))
      continue;
    if (!has_room(view, group.size(), running, now)) continue;
    const std::vector<Rank> residents = residents_of(view.report);
    by_cost[{std::max(residents.size() + group.size(), most_at_launch_),
             std::ranges::none_of(residents, is_of_group), residents.empty()}]
        .push_back(view.report.node);
  }
  return by_cost.empty() ? std::vector<NodeId>() : by_cost.begin()->second;
}

// The first nodes of the groups that want to leave some crowded node, and are not on their way. The
// last group of a node that is no group's own stays.
std::set<NodeId> Spreader::find_guests(std::span<const NodeView> nodes) const {
  std::set<NodeId> guests;
  for (const auto& [report, in_touch] : nodes) {
    if (!in_touch || report.node >= spec_.node_count() || report.running() <= share_of(report.node))
      continue;
    std::set<NodeId> groups;
    for (const Rank rank : residents_of(report)) {
      if (rank < spec_.rank_count()) groups.insert(spec_.first_nodes[rank]);
    }
    if (groups.erase(report.node) == 0 && !groups.empty()) groups.erase(*groups.rbegin());
    for (const MoveReport& move : report.moves) {
      if (move.rank < spec_.rank_count()) groups.erase(spec_.first_nodes[move.rank]);
    }
    guests.merge(groups);
  }
  return guests;
}

// A group gets its first node, or a machine of that node's role. The other groups get the other
// nodes, in the order of their numbers.
Spreader::Candidate Spreader::share_out(std::span<const NodeView> nodes, std::vector<NodeId> best,
                                        NodeId own) const {
  const auto candidate = [&](NodeId node, bool is_contested) {
    return Candidate{node, vacancies_.at(node).incarnation, is_contested};
  };
  const NodeId any = best[own % best.size()];
  std::size_t turn = 0;
  std::set<NodeId> guests = find_guests(nodes);
  guests.insert(own);
  for (const NodeId guest : guests) {
    const auto home = std::ranges::find_if(
        best, [&](NodeId node) { return node == guest || spec_.share_a_role(node, guest); });
    if (home == best.end()) {
      turn += guest < own ? 1 : 0;
    } else if (guest == own) {
      return candidate(*home, false);
    } else {
      best.erase(home);
    }
  }
  return turn < best.size() ? candidate(best[turn], false) : candidate(any, true);
}

// The group that comes first may be unable to move, so the others only wait longer.
void Spreader::propose(Candidate candidate, std::vector<Rank> group, Instant now) {
  next_view_ = now + timeouts::spread_view_interval_min;
  const Duration delay = timeouts::spread_delay * (candidate.is_contested ? 2 : 1);
  if (now - vacancies_.at(candidate.node).since < delay) return;
  moving_ = candidate;
  actions_.emplace_back(Move{std::move(group), candidate.node});
}

void Spreader::on_move_ended(bool arrived, Instant now) {
  FERRY_CHECK(moving_.has_value());
  const Candidate tried = *std::exchange(moving_, std::nullopt);
  vacancies_.erase(tried.node);
  next_view_ = now;
  if (arrived) return (void)failures_.erase(tried.node);
  Failure& failure = failures_[tried.node];
  const Duration delay = failure.incarnation == tried.incarnation ? 2 * failure.delay : 0s;
  failure = {tried.incarnation,
             std::clamp(delay, timeouts::spread_retry_min, timeouts::spread_retry_max)};
  failure.until = now + failure.delay;
}

}  // namespace ferry::protocol::spread
