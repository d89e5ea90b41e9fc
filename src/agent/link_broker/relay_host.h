// Runs the node's relay, from the first rank that asks for it. It makes the relay's ports and
// trunks.
//
// A trunk proves the job's key as a link does, but names no rank and no epoch that would make an
// old hello useless. So the callee's Welcome has a random count, which the caller signs in turn.
#pragma once

#include "agent/context.h"
#include "agent/hosting/ranks.h"
#include "agent/link_broker/outgoing_call.h"

namespace ferry::link {
class Inbox;
class Relay;
}  // namespace ferry::link

namespace ferry::agent {

class RelayHost {
 public:
  using Call = protocol::directory::Call;

  RelayHost(Context& context, Ranks& ranks, PathFinder& paths, Inboxes& inboxes);
  ~RelayHost();

  void give_port(Rank rank);
  void on_rank_change(Rank rank);

  static bool is_for_trunk(const Call& call);
  void answer(Line line, const Hello& hello, const Call& call);

  // As in protocol::relay::Switchboard.
  void learn(const protocol::directory::RankLocation& news);
  void set_held(Rank rank, bool is_held);
  void departed(Rank rank, Location location);

  void retire();             // a drained node keeps no trunk
  void forget(NodeId node);  // another machine has taken its place

 private:
  struct Dial;
  struct Answered;

  Result<> start();
  Result<Line> make_port(const protocol::RankReport& report);
  Fd share_boxes(std::uint32_t program);
  void dial(NodeId node);
  void on_progress(NodeId node, const OutgoingCall::Progress& progress);
  void give_up(NodeId node);
  void read_proof(NodeId node);
  void add_trunk(NodeId node, Line line);
  bool has_room_for_trunk() const;

  Context& context_;
  Ranks& ranks_;
  PathFinder& paths_;
  Inboxes& inboxes_;
  const std::uint32_t ranks_on_node_;
  InboxMemory inbox_memory_;
  std::shared_ptr<link::Inbox> inbox_;
  Fd boxes_;  // of the latest program that has asked
  std::uint32_t program_of_boxes_ = 0;
  std::map<Rank, Location> moved_;  // what the relay has been told, or will be at its start
  std::map<NodeId, std::unique_ptr<Dial>> dials_;
  std::map<NodeId, std::unique_ptr<Answered>> answered_;
  std::shared_ptr<RelayHost*> alive_ = std::make_shared<RelayHost*>(this);
  std::unique_ptr<link::Relay> relay_;
};

}  // namespace ferry::agent
