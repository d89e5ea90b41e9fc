#include "protocol/drain/move_group.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/move/group_commit.h"

namespace ferry::protocol::drain {

void MoveGroup::advance(Rank rank, Step step) {
  Step& present = members_.at(rank).step;
  present = std::max(present, step);
}

void MoveGroup::fail(Rank rank, const std::string& reason) {
  if (is_alive(rank)) failures_.emplace_back(rank, reason);
  advance(rank, Step::failed);
}

bool MoveGroup::is_alive(Rank rank) const {
  return members_.contains(rank) && members_.at(rank).step != Step::failed;
}

std::string MoveGroup::reason_to_abort(Rank rank) const {
  for (const auto& [other, reason] : failures_) {
    if (is_inseparable(rank) && is_inseparable(other)) return move::describe_staying(other, reason);
  }
  return "";
}

// All wait for all, or none for any. A move that others do not wait for could be waiting for one of
// them, through its lock fence.
std::set<Rank> MoveGroup::companions_of(Rank rank) const {
  std::set<Rank> companions;
  bool needed = false;
  for (const auto& [each, member] : members_) {
    if (!is_alive(each) || (member.step == Step::preparing && !is_inseparable(each))) continue;
    needed |= member.may_bring_files || is_inseparable(each);
    if (each != rank) companions.insert(each);
  }
  return needed ? companions : std::set<Rank>();
}

bool MoveGroup::have_reached(const std::set<Rank>& ranks, Step step) const {
  return std::ranges::all_of(ranks, [&](Rank each) { return members_.at(each).step >= step; });
}

bool MoveGroup::may_stop(Rank rank) const {
  const auto awaits_its_call = [](const auto& entry) {
    return entry.second.has_twin && entry.second.step == Step::flushing;
  };
  return members_.at(rank).has_twin || std::ranges::none_of(members_, awaits_its_call);
}

bool MoveGroup::may_capture(Rank rank) const {
  return !is_inseparable(rank) || have_reached(inseparable_, Step::stopped);
}

std::vector<move::Companion> MoveGroup::enter_vote(Rank rank, const std::set<Rank>& awaited) {
  if (members_.at(rank).voters.empty()) {
    std::set<Rank> voters{rank};
    for (const Rank other : awaited) {
      if (is_alive(other) && members_.at(other).voters.empty()) voters.insert(other);
    }
    for (const Rank each : voters) members_.at(each).voters = voters;
  }
  std::vector<move::Companion> companions;
  for (const Rank other : members_.at(rank).voters) {
    if (other != rank) companions.push_back({other, members_.at(other).id});
  }
  return companions;
}

void MoveGroup::observe(const move::Source& source) {
  const Rank rank = source.plan().rank;
  const move::Outcome& outcome = source.outcome();
  if (source.is_destination_ready()) advance(rank, Step::ready);
  const bool has_stayed = source.stays() && outcome.ending != move::Ending::planned;
  if (has_stayed || !outcome.reason.empty()) fail(rank, outcome.reason);
  if (has_stayed) members_.at(rank).result = Result::stayed;
  if (outcome.ending == move::Ending::committed) members_.at(rank).result = Result::left;
}

std::string MoveGroup::reason_to_stay(Rank rank) const {
  const Member& member = members_.at(rank);
  for (const auto& [other, reason] : failures_) {
    const bool has_stayed = members_.at(other).result == Result::stayed;
    if (member.result == Result::open && has_stayed && member.voters.contains(other))
      return move::describe_staying(other, reason);
  }
  return "";
}

std::string MoveGroup::describe_parting() const {
  for (const auto& [rank, member] : members_) {
    for (const auto& [other, reason] : failures_) {
      if (member.result != Result::left || members_.at(other).result != Result::stayed) continue;
      if (member.voters.contains(other) || (is_inseparable(rank) && is_inseparable(other)))
        return fmt::format("rank {} has left, and rank {}, which may use its files, has not: {}",
                           rank, other, reason);
    }
  }
  return "";
}

}  // namespace ferry::protocol::drain
