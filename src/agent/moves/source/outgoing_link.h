// The connections of a transfer to its destination: its heartbeat and the lanes of its pool.
#pragma once

#include <deque>

#include "agent/moves/move_heartbeat.h"
#include "agent/moves/move_streams.h"
#include "agent/moves/source/link_watch.h"
#include "agent/moves/source/silence_probe.h"

namespace ferry::agent {

class OutgoingLink {
 public:
  OutgoingLink(const TransferContext& transfer, LeavingRanks& ranks, CopyMemory& memory)
      : transfer_(transfer), ranks_(ranks), memory_(memory) {}
  OutgoingLink(const OutgoingLink&) = delete;
  ~OutgoingLink() { close_streams(); }

  // Each tells the machine of its result.
  void open_heartbeat(move::VoterId destination);
  void probe_ports();
  void open_streams(std::size_t count_max, bool may_be_wide);  // and gives each rank its stand-ins

  void announce(protocol::MovePhase phase);  // to the destination, with the heartbeat
  void on_dropped(Rank rank);                // ends its use of the streams
  void close_streams();                      // the heartbeat goes on

  // A rank with a twin keeps its lane, and one lane must be left for all other ranks.
  bool has_lane_for_twin(Rank rank) const { return may_have_twins_.contains(rank); }

 private:
  using Use = std::function<void(std::unique_ptr<Stream>)>;

  void make_pool(std::size_t count_max, bool may_be_wide);
  void open_lane();
  void dial_next();
  void dial(StreamPlace place, const net::Path& path, Use use, int dials = 1);
  void lose_destination(const Error& error, bool has_lost_stream);

  const TransferContext& transfer_;
  LeavingRanks& ranks_;
  CopyMemory& memory_;
  move::VoterId destination_;
  std::optional<MoveHeartbeat> heartbeat_;
  std::optional<SilenceProbe> probe_;
  std::vector<net::Pending> dials_;  // and the search for paths
  net::Paths paths_;
  std::shared_ptr<StreamPool> pool_;
  std::optional<LinkWatch> watch_;
  bool takes_turns_ = false;  // the pool has fewer lanes than ranks
  std::set<Rank> may_have_twins_;
  std::deque<StreamPlace> undialled_;
  std::uint16_t lanes_begun_ = 0;
  std::uint16_t lanes_open_ = 0;
};

}  // namespace ferry::agent
