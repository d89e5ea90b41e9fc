// Matches messages with receives, and queues the completions for the program.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/channel/channels.h"
#include "rank/engine/backlog.h"
#include "rank/engine/matching.h"

namespace ferry::rank {

class Mailbox {
 public:
  using ReceiveTarget = protocol::channel::ReceiveTarget;

  Mailbox(protocol::channel::Channels& channels, Backlog& backlog,
          std::pmr::memory_resource& memory);

  // ---- From the program, as in Endpoint.
  void receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context);
  bool cancel_receive(Lane lane, void* context);
  bool is_filling(void* context);
  std::optional<ProbeResult> peek(Lane lane, const Pattern& pattern, bool claim);
  void receive_claimed(void* claim, MutableByteView buffer, void* context);
  void send_to_self(Lane lane, const Label& label, ByteView message, void* context);
  void take_whole(Lane lane, const Label& label, ByteView message);
  std::size_t take_completions(Lane lane, std::span<Completion> completions);

  // The offers of messages that MPI would have buffered are fetched as far as the backlog allows.
  // Call this when it has news.
  void fetch_offers();
  bool has_unfetched_offers() const { return !unfetched_.empty(); }
  bool has_unfetched_offers(Rank sender) const;

  // Tells the backlog which senders the open receives name, and whose offers wait.
  void note_waits();
  // Those for which the program's receives wait. any_rank stands for what is no plain receive too.
  std::set<Rank> awaited_senders();

  // ---- From the service thread: the completions of Listeners that are a window's target.
  bool has_target_completion();
  Completion take_target_completion();  // only if there is one

  // ---- From the channels, as in their Host.
  ReceiveTarget arriving(Lane lane, const Label& label, std::size_t bytes);
  void landed(void* token);
  void offered(Lane lane, const Label& label, std::size_t bytes, std::uint64_t offer,
               bool mpi_buffers_long_messages);
  void sent(Lane lane, void* context);

 private:
  struct Queues {
    explicit Queues(std::pmr::memory_resource& memory)
        : receives(memory), unexpected(memory), completions(&memory) {}
    ReceiveQueue receives;
    UnexpectedQueue unexpected;
    std::pmr::deque<Completion> completions;
  };

  Queues& queues_of(Lane lane) { return lanes_[static_cast<std::size_t>(lane)]; }
  auto& completions_of(Lane lane) {
    return queues_of(lane == Lane::window ? Lane::tagged : lane).completions;
  }
  Receive& new_receive(Lane lane, const Pattern& pattern, MutableByteView buffer, void* context);
  Unexpected& new_unexpected(Lane lane, const Label& label, std::size_t bytes,
                             Unexpected::Body body);
  void match_or_queue(Unexpected& message);
  void deliver(Unexpected& message, Receive& receive);
  void fetch_offers(const Backlog::Key& key);
  void end_fetch(Unexpected& message);
  void forget(Unexpected& message);
  void complete(Receive& receive, Completion::Kind kind);

  protocol::channel::Channels& channels_;
  Backlog& backlog_;
  std::pmr::memory_resource& memory_;
  std::array<Queues, protocol::channel::lane_count> lanes_;
  // By sender, class and sequence number: the offers with Label::may_stay whose body is at_peer.
  std::pmr::map<std::pair<Backlog::Key, std::uint64_t>, Unexpected*> unfetched_;
  Chain<Receive> filling_;       // matched, and in the hands of the channels
  std::size_t passed_over_ = 0;  // so many of the first tagged completions are no target's
};

}  // namespace ferry::rank
