#include "protocol/fence/fenced_ranks.h"

#include <algorithm>

namespace ferry::protocol::fence {

std::set<std::uint64_t> inodes_of(std::span<const Fence> fences, Rank rank) {
  std::set<std::uint64_t> inodes;
  for (const Fence& fence : fences) {
    for (const Holder& holder : fence.holders) {
      if (holder.rank != rank) inodes.insert(holder.inodes.begin(), holder.inodes.end());
    }
  }
  return inodes;
}

Answer FencedRanks::raise(const Fence& fence, std::span<const RankReport> hosted, Instant now) {
  Answer answer{fence.id};
  for (const RankReport& report : hosted) {
    const bool needless =
        report.exited || std::ranges::all_of(fence.holders, [&](const Holder& it) {
          return it.rank == report.rank || it.inodes.empty();
        });
    const Blocking blocking = needless ? Blocking::done : put_behind(fence, report.rank, now);
    if (blocking == Blocking::done) answer.fenced.push_back(report.rank);
    // One waiter is enough to fail the poll, and the search for its holder is slow.
    if (blocking == Blocking::in_lock_call && answer.in_lock_call.empty())
      answer.in_lock_call.push_back({report.rank, find_awaited_holder(fence, report.rank)});
  }
  return answer;
}

FencedRanks::Blocking FencedRanks::put_behind(const Fence& fence, Rank rank, Instant now) {
  const auto known = held_.find(fence.id);
  if (known != held_.end() && known->second.ranks.contains(rank)) return Blocking::done;
  if (packed_.contains(rank)) return Blocking::impossible;
  std::vector<Fence> fences = fences_of(rank);
  fences.push_back(fence);
  const Blocking blocking = host_.block_lock_calls(rank, inodes_of(fences, rank));
  if (blocking == Blocking::done) hold(fence, rank, now);
  return blocking;
}

// If the rank's call has ended meanwhile, any holder will do: the next question fences the rank.
Rank FencedRanks::find_awaited_holder(const Fence& fence, Rank rank) {
  const std::set<std::uint64_t> before = inodes_of(fences_of(rank), rank);
  Rank awaited = rank;
  for (const Holder& holder : fence.holders) {
    if (holder.rank == rank || holder.inodes.empty()) continue;
    awaited = holder.rank;
    std::set<std::uint64_t> inodes = before;
    inodes.insert(holder.inodes.begin(), holder.inodes.end());
    if (host_.block_lock_calls(rank, inodes) == Blocking::in_lock_call) break;
  }
  host_.block_lock_calls(rank, before);
  return awaited;
}

void FencedRanks::hold(const Fence& fence, Rank rank, Instant now) {
  const auto [entry, is_new] = held_.try_emplace(fence.id);
  Held& held = entry->second;
  held.ranks.insert(rank);
  if (!is_new) return;
  held.fence = fence;
  std::erase_if(held.fence.holders, [](const Holder& holder) { return holder.inodes.empty(); });
  held.query.start(now);
}

void FencedRanks::lift(PollId id) {
  if (const auto lifted = held_.extract(id)) block_anew(lifted.mapped().ranks);
}

void FencedRanks::block_anew(const std::set<Rank>& ranks) {
  for (const Rank rank : ranks) host_.block_lock_calls(rank, inodes_of(fences_of(rank), rank));
}

// Each holder must be seen, since one may have dropped out and then moved with another transfer.
void FencedRanks::on_located(Rank rank, Epoch epoch, bool exited) {
  const auto is_over = [&](const Holder& it) {
    return it.rank == rank && (exited || epoch > it.epoch);
  };
  std::set<Rank> freed;
  for (auto& [id, held] : held_) {
    std::vector<Holder>& holders = held.fence.holders;
    if (std::erase_if(holders, is_over) == 0) continue;
    freed.insert(held.ranks.begin(), held.ranks.end());
    if (!holders.empty()) actions_.emplace_back(Locate{holders.front().rank});
  }
  std::erase_if(held_, [](const auto& entry) { return entry.second.fence.holders.empty(); });
  block_anew(freed);
}

std::vector<Fence> FencedRanks::pack(Rank rank) {
  packed_.insert(rank);
  return fences_of(rank);
}

void FencedRanks::forget(Rank rank) {
  packed_.erase(rank);
  for (auto& [id, held] : held_) held.ranks.erase(rank);
  std::erase_if(held_, [](const auto& entry) { return entry.second.ranks.empty(); });
}

// The source of the fence may never have polled this node, and would then send it no Lift. So ask.
void FencedRanks::adopt(Rank rank, std::span<const Fence> fences, Instant now) {
  for (const Fence& fence : fences) {
    if (!held_.contains(fence.id)) actions_.emplace_back(Send{fence.source, IsLifted{fence.id}});
    hold(fence, rank, now);
  }
}

// Asks both the source and the root. The source knows first, but a drained source may be off.
void FencedRanks::tick(Instant now) {
  for (auto& [id, held] : held_) {
    if (!held.query.fires(now)) continue;
    actions_.emplace_back(Send{held.fence.source, IsLifted{id}});
    std::vector<Holder>& holders = held.fence.holders;
    if (holders.empty()) continue;
    actions_.emplace_back(Locate{holders.front().rank});
    std::ranges::rotate(holders, holders.begin() + 1);
  }
}

Instant FencedRanks::deadline() const {
  Instant first = never;
  for (const auto& [id, held] : held_) first = std::min(first, held.query.due());
  return first;
}

std::vector<Fence> FencedRanks::fences_of(Rank rank) const {
  std::vector<Fence> fences;
  for (const auto& [id, held] : held_) {
    if (held.ranks.contains(rank)) fences.push_back(held.fence);
  }
  return fences;
}

}  // namespace ferry::protocol::fence
