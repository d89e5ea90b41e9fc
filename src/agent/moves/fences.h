// Runs both sides of the lock fences (protocol/fence) on this node.
#pragma once

#include "agent/hosting/ranks.h"
#include "agent/tree/tree.h"
#include "net/worker.h"
#include "protocol/fence/fenced_ranks.h"
#include "protocol/fence/polls.h"

namespace ferry::agent {

namespace fence = protocol::fence;

class Fences final : fence::FencedRanks::Host {
 public:
  using Ending = std::variant<fence::Polls::Complete, fence::Polls::Failed>;
  using OnEnd = std::function<void(const Ending&)>;

  Fences(Context& context, Ranks& ranks, Tree& tree);

  // For a source. `on_end` is called later, but never after end_poll() or abandon_poll(). The fence
  // of an abandoned poll stays until the root sees the rank at its destination.
  void start_poll(fence::Question question, const fence::NodeList& node_list, OnEnd on_end);
  std::uint32_t end_poll(fence::PollId id);  // see Polls::end()
  void abandon_poll(fence::PollId id) { on_end_.erase(id); }

  // For ranks that leave or arrive; see FencedRanks.
  std::vector<fence::Fence> pack(Rank rank) { return fenced_.pack(rank); }
  void stay(Rank rank) { fenced_.stay(rank); }
  void forget(Rank rank) { fenced_.forget(rank); }
  void adopt(Rank rank, std::span<const fence::Fence> fences);

  std::function<void(const fence::Unlocked&)> on_unlocked;
  std::function<void(const fence::Shared&)> on_shared;

 private:
  using Blocking = fence::FencedRanks::Blocking;

  Blocking block_lock_calls(Rank rank, const std::set<std::uint64_t>& inodes) override;
  void receive(NodeId from, const fence::Message& message);
  void answer(NodeId from, const fence::Question& question);
  void forget_departed(fence::Answer& answer, std::span<const protocol::RankReport> before) const;
  void act_soon();
  void act();
  void perform(const fence::Send& send);
  void perform(fence::FencedRanks::Locate locate);
  void report(fence::PollId id, const Ending& ending);

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  fence::Polls polls_;
  fence::FencedRanks fenced_{*this};
  std::map<fence::PollId, OnEnd> on_end_;
  std::set<fence::PollId> scanning_;  // a question that is repeated meanwhile gets no second scan
  net::Timer timer_;
  std::optional<net::Worker> scanner_;  // from the first question on
};

}  // namespace ferry::agent
