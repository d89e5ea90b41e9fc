// The connections of a transfer from its source: its heartbeat and the lanes of its pool.
#pragma once

#include "agent/moves/destination/arrival_work.h"
#include "agent/moves/move_heartbeat.h"
#include "agent/moves/move_streams.h"

namespace ferry::agent {

class IncomingLink {
 public:
  explicit IncomingLink(const ArrivalContext& transfer) : transfer_(transfer) {}
  IncomingLink(const IncomingLink&) = delete;
  ~IncomingLink();

  // Takes the stream if the ticket is this transfer's.
  void offer(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream>& stream);

  const std::shared_ptr<StreamPool>& pool() const { return pool_; }  // once the streams are open
  protocol::MovePhase source_phase() const { return source_phase_; }

 private:
  void add_to_lane(StreamPlace place, std::unique_ptr<Stream>& stream);
  void hear(const Result<protocol::MovePhase>& beat);

  const ArrivalContext& transfer_;
  std::optional<MoveHeartbeat> heartbeat_;
  protocol::MovePhase source_phase_ = protocol::MovePhase::prepare;
  std::shared_ptr<StreamPool> pool_;
};

}  // namespace ferry::agent
