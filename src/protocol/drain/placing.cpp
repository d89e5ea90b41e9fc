// Which ranks of a DrainTask start, what it asks the root for them, and what the answer leads to.
#include <algorithm>

#include "base/check.h"
#include "base/hostlist.h"
#include "base/loss.h"
#include "base/timeouts/moves.h"
#include "base/timeouts/rejoin.h"
#include "protocol/drain/task.h"
#include "protocol/group.h"
#include "protocol/placement/place.h"

namespace ferry::protocol::drain {
namespace {

using placement::Lack;

// A report can be one heartbeat old, so the root may not know of a node that has just started.
constexpr std::uint32_t answers_without_room_max = 10;

constexpr std::size_t useless_machines_max = 4;

constexpr std::string_view peak_memory_name = "peak-memory";

std::string name_ranks(const std::vector<Rank>& ranks) {
  return fmt::format("{} {}", ranks.size() == 1 ? "rank" : "ranks", compress_ranges(ranks));
}

std::string how_to_part() {
  return fmt::format(
      "if they share nothing there, give --accept {}, or start the job with "
      "--independent-ranks",
      local_sharing_name);
}

std::vector<Rank> those_sharing_memory(std::vector<Rank> ranks, const NodeState& node) {
  std::erase_if(ranks, [&](Rank rank) { return !node.running.at(rank).shares_memory; });
  return ranks;
}

}  // namespace

// Those that run here and began on the same node, with the rank itself.
std::vector<Rank> DrainTask::group_here(Rank rank, const NodeState& node) const {
  std::vector<Rank> ranks;
  for (const auto& [other, report] : node.running) {
    if (spec_.first_nodes.at(other) == spec_.first_nodes.at(rank)) ranks.push_back(other);
  }
  return ranks;
}

// A roll wants its node back, and so must not have it replaced.
bool DrainTask::may_borrow(const NodeState& node) const {
  return spec_.rejoin_config.borrows && is_drain() && options_.only.empty() && !node.is_rolled;
}

// A borrowed machine saves a second move, so it gets the time that a deadline surely leaves.
bool DrainTask::must_crowd(const NodeState& node, Instant now) const {
  if (!is_before_deadline(now) || !may_borrow(node)) return is_before_deadline(now);
  Cargo cargo = node.local_files;
  for (const Rank rank : remaining(node)) cargo.bytes += bytes_of(rank, node);
  const Duration copy = cargo.copy_time(node.known_link_bytes_per_second);
  return now >= power_off_.latest_freeze(2 * copy, {}) - timeouts::crowding_margin;
}

// `ferry watch` replaces a borrowed machine beside which a drain goes on waiting. That is of no use
// if the fault is at the source, or if several have been tried. Near a deadline, the one that is
// there is tried again.
bool DrainTask::waits_for_machine(Rank rank, Lack lack, const NodeState& node, Instant now) {
  if (!may_borrow(node) || lack == Lack::scattered) return false;
  const Attempts& attempts = attempts_.at(rank);
  if (lack != Lack::memory && attempts.excluded.empty()) return true;
  bool has_machine = false;
  for (const NodeId other : spec_.others_after(self_)) {
    if (!spec_.share_a_role(self_, other)) continue;
    has_machine = true;
    useless_machines_.emplace(other, spec_.nodes[other].generation());
  }
  return !has_machine ||
         (useless_machines_.size() < useless_machines_max && !must_crowd(node, now) &&
          attempts.last_policy != move::RetryPolicy::mend_at_source);
}

placement::Request DrainTask::make_request(const NodeState& node, Instant now) {
  placement::Request request{
      .source = self_,
      .only = allowed_destinations(),
      .may_part = may_part_groups(spec_, options_.accepted) || must_follow() || is_way_back_,
      .may_oversubscribe = options_.oversubscribe || must_crowd(node, now),
      .all_or_none = !ranks_,
      .dry_run = options_.dry_run,
      .assumed = options_.assumed};
  std::map<NodeId, placement::LeavingGroup> by_home;
  std::set<NodeId> avoided = avoided_;
  for (const Rank rank : startable(node, now)) {
    Attempts& attempts = attempts_[rank];
    for (const auto& [place, machine] : attempts.machines) {
      if (spec_.nodes[place].generation() != machine) attempts.excluded.erase(place);
    }
    std::vector<NodeId> excluded(attempts.excluded.begin(), attempts.excluded.end());
    for (const auto& [taken, until] : attempts.lost_races) {
      if (now < until) excluded.push_back(taken);
    }
    by_home[spec_.first_nodes.at(rank)].ranks.push_back({rank, node.memory_bytes(rank), excluded});
    avoided.insert(attempts.suspected.begin(), attempts.suspected.end());
  }
  for (auto& [home, group] : by_home) {
    group.leaves_some_behind =
        group_here(group.ranks.front().rank, node).size() > group.ranks.size();
    group.has_store = std::ranges::any_of(
        group.ranks, [&](const auto& each) { return node.running.at(each.rank).has_store; });
    const auto sharers = std::ranges::count_if(
        group.ranks, [&](const auto& each) { return node.running.at(each.rank).shares_memory; });
    group.shares_memory = sharers > 0;
    group.leaves_sharers_behind =
        sharers > 0 && sharers < std::ssize(those_sharing_memory(
                                     group_here(group.ranks.front().rank, node), node));
    request.groups.push_back(std::move(group));
  }
  // Ranks return to a suspected node to follow others of this order.
  request.followed = find_followed_nodes();
  for (const NodeId followed : request.followed) {
    if (!avoided_.contains(followed)) avoided.erase(followed);
  }
  request.avoided.assign(avoided.begin(), avoided.end());
  return request;
}

std::vector<NodeId> DrainTask::find_followed_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(moving_.size());
  for (const Rank rank : moving_) nodes.push_back(attempts_.at(rank).destination);
  for (const move::Outcome& outcome : outcomes_) {
    if (outcome.arrived()) nodes.push_back(outcome.destination);
  }
  return nodes;
}

void DrainTask::on_cluster_view(const move::ClusterView& cluster_view, const NodeState& node,
                                Instant now) {
  if (cancelled() || request_ || cluster_view.nodes.size() != spec_.node_count()) return;
  request_ = make_request(node, now);
  on_placement(placement::place(spec_, *request_, cluster_view.nodes), cluster_view.messages, node,
               now);
}

// While the root was asked, ranks may have exited, arrived or joined another order's move.
bool DrainTask::is_outdated(const placement::Request& request, const NodeState& node,
                            Instant now) const {
  const std::vector<Rank> ranks = startable(node, now);
  const auto may_start = [&](const placement::LeavingRank& each) {
    return std::ranges::binary_search(ranks, each.rank);
  };
  const auto is_as_asked = [&](const placement::LeavingGroup& group) {
    const bool has_more = group_here(group.ranks.front().rank, node).size() > group.ranks.size();
    return has_more == group.leaves_some_behind && std::ranges::all_of(group.ranks, may_start);
  };
  return request.only != allowed_destinations() ||
         !std::ranges::all_of(request.groups, is_as_asked);
}

void DrainTask::on_placement(const placement::Placement& answer, std::uint32_t messages,
                             const NodeState& node, Instant now) {
  const std::optional<placement::Request> request = std::exchange(request_, std::nullopt);
  uncharged_messages_ += messages;
  if (!request || is_outdated(*request, node, now)) return;
  awaits_machine_ = false;
  if (!answer.placed.empty()) alternatives_ = answer.alternatives;
  std::map<NodeId, std::vector<placement::PlacedRank>> by_destination;
  for (const placement::PlacedRank& each : answer.placed)
    by_destination[each.destination].push_back(each);
  first_.reset();
  if (by_destination.size() == 1 && moving_.empty()) {
    FirstTransfer first{.units = find_wave_units(answer.placed, node), .answer = answer};
    for (const placement::PlacedRank& each : answer.placed) first.ranks[each.rank] = each;
    if (may_go_in_waves(first.units, node)) first_ = std::move(first);
  }
  if (first_ && !power_off_.is_set()) common_stalls_.expect_others(now);
  for (const auto& [destination, ranks] : by_destination) start_transfer(ranks, answer, node);
  share_limits(answer.placed);
  for (const auto& [rank, lack] : answer.unplaced) lack_room(rank, lack, *request, node, now);
}

transfer::Member DrainTask::begin_attempt(const placement::PlacedRank& placed,
                                          const NodeState& node) {
  const Rank rank = placed.rank;
  FERRY_CHECK(std::ranges::count(moving_, rank) == 0);
  Attempts& attempts = attempts_.at(rank);
  attempts.destination = placed.destination;
  attempts.machines[placed.destination] = spec_.nodes.at(placed.destination).generation();
  attempts.is_inseparable = placed.is_inseparable;
  attempts.answers_without_room = 0;
  attempts.holds_freeze = attempts.bars_order = attempts.is_called_off = false;
  const bool must_follow_at_once = must_follow() && !waves_;
  // Only an MPI process is sure not to execute another program during its pre-copy.
  const bool precopies = options_.method != move::Method::stop_and_copy && !must_follow_at_once &&
                         has_mpi_process(node.running.at(rank).stage);
  moving_.push_back(rank);
  if (!waves_) {
    log(LogLevel::info, "rank {}: placed on {}{}", rank, spec_.nodes.at(placed.destination).name,
        placed.oversubscribes ? ", beyond its slots" : "");
  }
  return {rank, node.running.at(rank).epoch, placed.oversubscribes, precopies};
}

void DrainTask::start_transfer(std::span<const placement::PlacedRank> ranks,
                               const placement::Placement& answer, const NodeState& node) {
  move::Source::Plan plan{.source = self_,
                          .destination = ranks.front().destination,
                          .witnesses = ranks.front().witnesses,
                          .dry_run = options_.dry_run,
                          .precopies = false};
  // A node that has just failed as a destination may be dead, though the root still lists it.
  std::ranges::partition(plan.witnesses, [&](NodeId each) {
    return !avoided_.contains(each) && std::ranges::none_of(ranks, [&](const auto& placed) {
      return attempts_.at(placed.rank).excluded.contains(each);
    });
  });
  std::map<GroupId, transfer::Members> groups;
  // The first transfer must be able to release each unit alone, so it only ties inseparable ones.
  const bool has_units = first_ && !waves_;
  std::map<NodeId, std::vector<Rank>> ties;
  for (const placement::PlacedRank& placed : ranks) {
    GroupId group{spec_.first_nodes.at(placed.rank)};
    if (has_units && placed.is_inseparable) ties[group.home].push_back(placed.rank);
    if (has_units ? !node.running.at(placed.rank).shares_memory : !placed.is_inseparable && !waves_)
      group.only = placed.rank;
    plan.precopies |= groups[group].emplace_back(begin_attempt(placed, node)).precopies;
  }
  plan.awaits_method = (plan.precopies && !plan.dry_run) || first_;
  plan.is_wave = waves_.has_value();
  StartTransfer start{std::move(plan), {}, options_.accepted, answer.node_list, options_.declared};
  if (std::ranges::any_of(ranks, [&](auto& each) { return attempts_.at(each.rank).risks_peaks; }))
    start.accepted.emplace_back(peak_memory_name);
  for (auto& [group, members] : groups) start.groups.push_back(std::move(members));
  for (auto& [home, tied] : ties) start.ties.push_back(std::move(tied));
  actions_.emplace_back(std::move(start));
}

void DrainTask::lack_room(Rank rank, Lack lack, const placement::Request& request,
                          const NodeState& node, Instant now) {
  Attempts& attempts = attempts_.at(rank);
  attempts.next_at = now + timeouts::drain_tick;
  const bool held_freeze = std::exchange(attempts.holds_freeze, true);
  // This node may be cut off by a partition. Wait: the partition heals, or else the job stops.
  if (lack == Lack::others || !node.sees_every_rank) return;
  const bool is_refused = lack == Lack::parting && !left_out_of_order(rank, node).empty();
  if (lack == Lack::parting && !is_refused && leaves_some_behind(rank, request)) {
    attempts.is_inseparable = true;  // so it waits for the others of its group
    // Those that this drain is moving cannot come back by themselves, so it calls them off.
    const auto is_moving = [&](Rank other) { return std::ranges::count(moving_, other) > 0; };
    attempts.bars_order = is_drain() && std::ranges::any_of(group_here(rank, node), is_moving);
    attempts.holds_freeze = held_freeze || attempts.bars_order;
    return;
  }
  attempts.bars_order = !ranks_ || lack == Lack::parting || lack == Lack::scattered;
  if (attempts.answers_without_room == 0) log(LogLevel::info, "rank {}: waiting for room", rank);
  // A past peak may come again, but a rank that stays is lost for certain.
  if (!attempts.excluded.empty() && !is_refused && must_crowd(node, now) &&
      !std::exchange(attempts.risks_peaks, true)) {
    log(LogLevel::warning, "rank {}: no node takes it, so only present sizes count now", rank);
    return attempts.forget_destinations();
  }
  if (must_follow()) ++attempts.failures_apart;
  if (waits_for_machine(rank, lack, node, now)) {
    awaits_machine_ = true;
    crowds_ = request.may_oversubscribe && must_crowd(node, now);
    attempts.answers_without_room = 1;
    return;
  }
  if (++attempts.answers_without_room < answers_without_room_max && !is_refused) return;
  if (is_before_deadline(now) && !is_refused) return attempts.forget_destinations();
  if (!attempts.last_reason.empty() && lack != Lack::parting) {
    attempts.closed_at = now;
    return log(LogLevel::warning, "rank {}: giving up, as no other destination has room", rank);
  }
  // A destination that equals the source means that there was none.
  const bool is_named = options_.only.size() == 1 && lack >= Lack::parting;
  move::Outcome refusal{rank, self_, is_named ? options_.only.front() : self_,
                        node.running.at(rank).epoch};
  refusal.reason = describe_lack(rank, lack, node);
  end_attempt(std::move(refusal), now);
}

bool DrainTask::leaves_some_behind(Rank rank, const placement::Request& request) const {
  return std::ranges::any_of(request.groups, [&](const placement::LeavingGroup& group) {
    return group.leaves_some_behind &&
           spec_.first_nodes.at(group.ranks.front().rank) == spec_.first_nodes.at(rank);
  });
}

std::vector<Rank> DrainTask::left_out_of_order(Rank rank, const NodeState& node) const {
  std::vector<Rank> ranks = group_here(rank, node);
  std::erase_if(ranks,
                [&](Rank other) { return !ranks_ || std::ranges::count(*ranks_, other) > 0; });
  return ranks;
}

std::string DrainTask::describe_lack(Rank rank, Lack lack, const NodeState& node) const {
  const std::vector<Rank> group = group_here(rank, node);
  if (lack == Lack::memory) {
    return fmt::format("too little memory: no node with a free slot has the {} MiB it needs{}",
                       node.memory_bytes(rank) / mebibyte,
                       group.size() > 1 ? ", beside the other ranks that leave" : "");
  }
  if (lack == Lack::scattered) {
    return fmt::format(
        "it began on one node with ranks that now run on another with the same "
        "disks, and it may share files with them; first move them all to one node; {}",
        how_to_part());
  }
  if (lack != Lack::parting) {
    return fmt::format(
        "no room: no other node has a free slot{}; undrain one, start with more "
        "--spares, or give --oversubscribe",
        group.size() > 1 ? " for each rank that leaves" : "");
  }
  const std::vector<Rank> staying = left_out_of_order(rank, node);
  const std::vector<Rank> sharers = those_sharing_memory(group, node);
  const std::size_t staying_sharers = those_sharing_memory(staying, node).size();
  if (staying_sharers < sharers.size() && (staying_sharers > 0 || staying.empty())) {
    return fmt::format("{} share memory from MPI_Win_allocate_shared, and cannot be parted; {}",
                       name_ranks(sharers),
                       staying.empty()
                           ? "no node has room for them all: undrain one, or give --oversubscribe"
                           : "move them together with one command");
  }
  if (!staying.empty()) {
    return fmt::format(
        "it began on one node with {}, and they may share that node's files; move "
        "them together with one command; {}",
        name_ranks(staying), how_to_part());
  }
  return fmt::format(
      "no node has room for all of {}, which began on one node and may share its "
      "files; undrain a node, or give --oversubscribe if only slots are lacking; {}",
      name_ranks(group), how_to_part());
}

}  // namespace ferry::protocol::drain
