#include "protocol/placement/place.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "protocol/borrow/roles.h"

namespace ferry::protocol::placement {
namespace {

constexpr std::size_t witnesses_max = 3;
constexpr std::size_t alternatives_max = 3;

using Ranks = std::span<const LeavingRank>;
using Destinations =
    std::vector<NodeId>;  // one for each rank of a group; empty if there is no room

// What a node must offer.
struct Terms {
  bool may_part = false;
  bool needs_same_disks = false;  // the ranks are not all of their group
  bool has_store = false;
  bool shares_memory = false;
  bool oversubscribes = false;
  bool minds_memory = true;
  std::span<const NodeId> avoided;
};

bool has_tried(Ranks ranks, NodeId node) {
  return std::ranges::any_of(
      ranks, [&](const LeavingRank& each) { return std::ranges::count(each.excluded, node) > 0; });
}

bool fits(Ranks ranks, const Room& room, const Terms& terms) {
  if (!terms.may_part && terms.needs_same_disks && (!room.shares_disks || terms.has_store))
    return false;
  if (!terms.oversubscribes && room.slots < ranks.size()) return false;
  std::uint64_t bytes = 0;
  for (const LeavingRank& each : ranks) bytes += each.memory_bytes;
  return (!terms.minds_memory || room.memory_bytes >= bytes) && !has_tried(ranks, room.node) &&
         std::ranges::count(terms.avoided, room.node) == 0;
}

// Places the groups of one request, one after the other.
class Chooser {
 public:
  Chooser(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes,
          std::span<const MoveReport> promised, std::size_t share)
      : spec_(spec),
        request_(request),
        nodes_(nodes),
        share_(share),
        rooms_(find_rooms(request, nodes, promised)) {
    if (spec.rejoin_config.borrows && request.only.empty() && !request.may_oversubscribe)
      leave_out_machines_of_others();
  }

  void add(const LeavingGroup& group);
  Placement finish() &&;

 private:
  void leave_out_machines_of_others();
  // A spare is filled up to one node's share before another is used.
  bool is_spare_for(const Room& room, std::size_t count) const {
    return room.load == 0 || (room.load <= room.followed && room.load + count <= share_);
  }
  // Lower is better. A whole group fills its destination's link, so that link should be idle.
  auto cost_of_group(const Room& room, std::size_t count) const {
    return std::tuple(!is_spare_for(room, count), room.copies,
                      is_spare_for(room, count) ? 0 : room.load, room.followed == 0,
                      !spec_.share_a_role(room.node, request_.source), room.has_other_software);
  }
  // A crowded node sets the pace of the whole job.
  auto cost_of_rank(const Room& room) const {
    return std::tuple(is_spare_for(room, 1) ? 0 : room.load, room.copies, room.followed == 0,
                      room.has_other_software);
  }

  std::vector<const Room*> rank_rooms(Ranks ranks, const Terms& terms, std::size_t count) const;
  Destinations spread(Ranks ranks, Terms terms) const;
  Destinations choose(Ranks ranks, const Terms& terms) const;
  Destinations choose_on_best_terms(Ranks ranks, Terms& terms) const;
  std::optional<NodeId> find_named_node(Ranks ranks, const Terms& terms) const;
  bool shares_disks(NodeId node, const Terms& terms) const {
    return !terms.has_store &&
           share_every_disk(nodes_[node].report.disks, nodes_[request_.source].report.disks);
  }
  void add(Ranks ranks, Terms terms, Lack lack_if_parted);
  void enter(Ranks ranks, const Destinations& destinations, const Terms& terms);

  const JobSpec& spec_;
  const Request& request_;
  const std::span<const NodeView> nodes_;
  const std::size_t share_;
  std::vector<Room> rooms_;  // by rising node, less what placement_ takes
  Placement placement_;
};

// A machine that was borrowed for one node is kept for that node's ranks and files, even while no
// drain waits for it. One that stands for a spare is kept only while one does.
void Chooser::leave_out_machines_of_others() {
  std::set<std::string_view> waiting;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const auto& [report, in_touch] = nodes_[node];
    if (in_touch && report.awaits_machine) waiting.insert(spec_.nodes[node].role);
  }
  std::set<std::string_view> own{spec_.nodes[request_.source].role};
  for (const LeavingGroup& group : request_.groups)
    own.insert(spec_.nodes[spec_.first_nodes[group.ranks.front().rank]].role);
  std::erase_if(rooms_, [&](const Room& room) {
    const NodeSpec& machine = spec_.nodes[room.node];
    return room.load == 0 && !own.contains(machine.role) &&
           (waiting.contains(machine.role) || borrow::stands_for_first_node(spec_, room.node));
  });
}

// The `count` best that can take all the ranks.
std::vector<const Room*> Chooser::rank_rooms(Ranks ranks, const Terms& terms,
                                             std::size_t count) const {
  std::vector<const Room*> found;
  for (const Room& room : rooms_) {
    if (fits(ranks, room, terms)) found.push_back(&room);
  }
  count = std::min(count, found.size());
  std::ranges::partial_sort(
      found, std::next(found.begin(), static_cast<std::ptrdiff_t>(count)), {},
      [&](const Room* room) { return std::pair(cost_of_group(*room, ranks.size()), room->node); });
  found.resize(count);
  return found;
}

Destinations Chooser::spread(Ranks ranks, Terms terms) const {
  terms.needs_same_disks = true;
  std::vector<Room> rooms = rooms_;
  Destinations destinations;
  for (const LeavingRank& each : ranks) {
    Room* best = nullptr;
    for (Room& room : rooms) {
      if (fits({&each, 1}, room, terms) && (!best || cost_of_rank(room) < cost_of_rank(*best)))
        best = &room;
    }
    if (best == nullptr) return {};
    best->take(each.memory_bytes);
    best->followed += 1;
    destinations.push_back(best->node);
  }
  return destinations;
}

Destinations Chooser::choose(Ranks ranks, const Terms& terms) const {
  const std::vector<const Room*> best = rank_rooms(ranks, terms, 1);
  if (ranks.size() > 1 && !terms.shares_memory &&
      (best.empty() || !is_spare_for(*best.front(), ranks.size()))) {
    if (Destinations parted = spread(ranks, terms); !parted.empty()) return parted;
  }
  return best.empty() ? Destinations() : Destinations(ranks.size(), best.front()->node);
}

// Leaves in `terms` those that it has come down to.
Destinations Chooser::choose_on_best_terms(Ranks ranks, Terms& terms) const {
  for (const bool oversubscribes : {false, true}) {
    if (oversubscribes && !request_.may_oversubscribe) break;
    terms.oversubscribes = oversubscribes;
    for (const std::span<const NodeId> avoided : {std::span(request_.avoided), {}}) {
      terms.avoided = avoided;
      if (Destinations chosen = choose(ranks, terms); !chosen.empty()) return chosen;
    }
  }
  return {};
}

// A node that the user has named is asked even if it seems to have no room, so that it gives its
// own reason. But it knows nothing of the moves that a dry run assumes, and would agree.
std::optional<NodeId> Chooser::find_named_node(Ranks ranks, const Terms& terms) const {
  for (const NodeId node : request_.only) {
    if (node >= nodes_.size() || has_tried(ranks, node) ||
        std::ranges::count(request_.assumed.moves, node, &move::PlannedMove::destination) > 0)
      continue;
    if (terms.may_part || !terms.needs_same_disks || shares_disks(node, terms)) return node;
  }
  return std::nullopt;
}

void Chooser::add(const LeavingGroup& group) {
  std::vector<Rank> ranks;
  ranks.reserve(group.ranks.size());
  for (const LeavingRank& each : group.ranks) ranks.push_back(each.rank);
  if (group.leaves_sharers_behind) {
    for (const Rank rank : ranks) placement_.unplaced.push_back({rank, Lack::parting});
    return;
  }
  const Terms terms{.may_part = request_.may_part,
                    .needs_same_disks = group.leaves_some_behind ||
                                        is_scattered(spec_, ranks, request_.source, nodes_),
                    .has_store = group.has_store,
                    .shares_memory = group.shares_memory};
  const bool is_elsewhere = terms.needs_same_disks && !group.leaves_some_behind;
  add(group.ranks, terms, is_elsewhere ? Lack::scattered : Lack::parting);
}

void Chooser::add(Ranks ranks, Terms terms, Lack lack_if_parted) {
  if (const Destinations chosen = choose_on_best_terms(ranks, terms); !chosen.empty()) {
    if (placement_.placed.empty()) {
      for (const Room* room : rank_rooms(ranks, terms, alternatives_max + 1)) {
        if (room->node != chosen.front()) placement_.alternatives.push_back(room->node);
      }
    }
    return enter(ranks, chosen, terms);
  }
  Terms parted = terms;
  parted.may_part = true;
  parted.shares_memory = false;
  bool needs_parting = !choose(ranks, parted).empty();
  if (const auto named = needs_parting ? std::nullopt : find_named_node(ranks, terms))
    return enter(ranks, Destinations(ranks.size(), *named), terms);
  if (const auto barred = find_named_node(ranks, parted))
    needs_parting |= nodes_[*barred].report.disks.is_known();
  parted.minds_memory = false;
  Lack lack = choose(ranks, parted).empty() ? Lack::slots : Lack::memory;
  if (needs_parting && nodes_[request_.source].report.disks.is_known()) lack = lack_if_parted;
  for (const LeavingRank& each : ranks) placement_.unplaced.push_back({each.rank, lack});
}

void Chooser::enter(Ranks ranks, const Destinations& destinations, const Terms& terms) {
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    const NodeId node = destinations[index];
    const Rank rank = ranks[index].rank;
    const bool is_inseparable =
        ranks.size() > 1 &&
        (terms.shares_memory || (!terms.may_part && !shares_disks(node, terms)));
    placement_.placed.push_back({rank, node, is_inseparable, terms.oversubscribes,
                                 choose_witnesses(rank, request_.source, node, nodes_)});
    if (const auto room = std::ranges::find(rooms_, node, &Room::node); room != rooms_.end()) {
      room->take(ranks[index].memory_bytes);
      room->followed += 1;
    }
  }
}

// A refusal to part a group comes before any rank of the order has moved.
Placement Chooser::finish() && {
  const auto bars_all = [&](const UnplacedRank& each) {
    return request_.all_or_none || each.lack == Lack::parting || each.lack == Lack::scattered;
  };
  if (std::ranges::any_of(placement_.unplaced, bars_all)) {
    for (const PlacedRank& each : std::exchange(placement_.placed, {}))
      placement_.unplaced.push_back({each.rank, Lack::others});
  }
  std::ranges::sort(placement_.placed, {}, &PlacedRank::rank);
  placement_.alternatives.resize(std::min(placement_.alternatives.size(), alternatives_max));
  if (!placement_.placed.empty()) placement_.node_list = fence::node_list_of(nodes_);
  return std::move(placement_);
}

bool is_sound(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes) {
  return request.source < nodes.size() && std::ranges::all_of(
                                              request.groups,
                                              [&](const LeavingGroup& group) {
                                                return !group.ranks.empty() &&
                                                       group.ranks.front().rank < spec.rank_count();
                                              });
}

}  // namespace

Placement place(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes) {
  return place(spec, request, nodes, {}, spec.most_ranks_at_launch());
}

// The largest groups are the hardest to place, so they choose first.
Placement place(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes,
                std::span<const MoveReport> promised, std::size_t share) {
  if (!is_sound(spec, request, nodes)) return {};
  std::vector<LeavingGroup> groups = request.groups;
  std::ranges::stable_sort(groups, std::greater(),
                           [](const LeavingGroup& group) { return group.ranks.size(); });
  Chooser chooser(spec, request, nodes, promised, share);
  for (const LeavingGroup& group : groups) chooser.add(group);
  return std::move(chooser).finish();
}

std::vector<NodeId> choose_witnesses(Rank rank, NodeId source, NodeId destination,
                                     std::span<const NodeView> nodes) {
  std::vector<NodeId> witnesses;
  for (std::size_t step = 0; step < nodes.size() && witnesses.size() < witnesses_max; ++step) {
    const auto node = static_cast<NodeId>((rank + step) % nodes.size());
    if (node != source && node != destination && is_open(nodes[node])) witnesses.push_back(node);
  }
  if (witnesses.size() < witnesses_max) witnesses.push_back(launcher_node);
  return witnesses;
}

std::vector<NodeId> find_nodes_that_need_parting(std::span<const NodeView> nodes) {
  std::vector<NodeId> found;
  for (const auto& [source, in_touch] : nodes) {
    if (!in_touch || source.largest_group < 2) continue;
    const bool has_store = std::ranges::any_of(source.ranks, &RankSpan::has_store);
    std::uint64_t all = 0;
    std::uint64_t on_same_disks = 0;
    std::uint32_t most = 0;
    for (const NodeView& other : nodes) {
      if (other.report.node == source.node || !is_open(other)) continue;
      all += other.report.free_slots;
      if (!has_store && share_every_disk(source.disks, other.report.disks))
        on_same_disks += other.report.free_slots;
      most = std::max(most, other.report.free_slots);
    }
    if (all >= source.largest_group &&
        std::max<std::uint64_t>(most, on_same_disks) < source.largest_group)
      found.push_back(source.node);
  }
  return found;
}

}  // namespace ferry::protocol::placement
