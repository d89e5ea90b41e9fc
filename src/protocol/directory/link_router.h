// The state machine for one agent's decisions about links between ranks. Events and the time go in,
// and actions come out. When an event reveals a newer location, the router tells every dial, call
// and lookup that waits for that rank.
#pragma once

#include <span>
#include <utility>

#include "protocol/directory/call_acceptor.h"
#include "protocol/directory/dead_path_detector.h"
#include "protocol/directory/dialer.h"
#include "protocol/directory/greetings.h"
#include "protocol/directory/mtu_blackhole_detector.h"
#include "protocol/directory/partition_detector.h"
#include "protocol/tree/messages.h"

namespace ferry::protocol::directory {

class LinkRouter {
 public:
  LinkRouter(const JobSpec& spec, NodeId self) : spec_(spec), self_(self) {}
  LinkRouter(const LinkRouter&) = delete;

  Actions take_actions() { return std::exchange(actions_, {}); }
  Instant deadline() const { return dialer_.deadline(); }  // or `never`
  void tick(Instant now);
  void set_job_unmoved(bool is_unmoved) { dialer_.set_job_unmoved(is_unmoved); }

  // ---- This node's ranks.
  void on_rank_change(Rank rank, const std::optional<RankReport>& report, Instant now);
  void dial(Rank caller, const Dial& dial, Instant now);

  // ---- Their moves, as agent::LinkBroker describes them.
  void hold(Rank rank, Instant now);
  void release(Rank rank) { acceptor_.set_held(rank, false); }
  void departed(const RankLocation& rank_location, Instant now);
  std::uint32_t arrived(Rank rank, Epoch epoch, std::span<const RankLocation> peers, Instant now,
                        RankStage stage = RankStage::initialized, std::uint32_t program = 0);
  void expect_greetings(Rank rank) { greetings_.expect(rank); }
  void end_greetings(Rank rank, Instant now);
  std::vector<RankLocation> known_peers(Rank rank) const;
  void retire() { directory_.retire(); }
  void rejoin() { directory_.rejoin(); }

  // ---- The results of a Place action.
  void on_connected(Attempt attempt, Instant now);
  void on_welcome(Attempt attempt, std::uint64_t received, Instant now,
                  bool path_has_fallback = false);
  void on_refusal(Attempt attempt, const Refusal& refusal, Instant now);
  void on_closed(Attempt attempt, Instant now);
  // The connection failed, or the answer came from a process without the job's key.
  void on_miss(Attempt attempt, Instant now) { dialer_.on_miss(attempt, now); }

  // ---- For a Join action that cannot be performed now. Its dials become ordinary calls.
  void on_join_failed(const Join& join, Instant now);

  // ---- The result of a TryPath action.
  void on_path_tried(NodeId node, bool is_reached, Instant now) {
    dead_path_detector_.on_path_tried(node, is_reached, now);
  }

  // ---- From other nodes. The caller of on_call() has checked that the call proves the job's key.
  void on_call(Ticket ticket, const Call& call, Instant now);
  void on_message(NodeId from, const Message& message, Instant now);
  void on_trouble(NodeId node, Instant now) { directory_.on_trouble(node, now); }
  void on_root_answer(Rank rank, const tree::RankView& view, Instant now);

  MtuBlackholeDetector& mtu_detector() { return mtu_detector_; }
  Location location_of(Rank rank) const { return locations_.of(rank); }

 private:
  void learn(const RankLocation& rank_location, Instant now);
  void place(Rank caller, const Dial& dial, Instant now);
  bool join(Rank caller, const Dial& dial, const Greeting& crossing);
  void doubt_path(const Call& call, Instant now);

  const JobSpec& spec_;
  NodeId self_;
  Actions actions_;
  Locations locations_{spec_};
  Directory directory_{spec_.node_count(), locations_, actions_};
  Dialer dialer_{locations_, directory_, actions_};
  CallAcceptor acceptor_{locations_, actions_};
  Greetings greetings_;
  PartitionDetector partition_detector_{spec_, self_, actions_};
  MtuBlackholeDetector mtu_detector_{spec_, self_, actions_};
  DeadPathDetector dead_path_detector_{spec_, self_, actions_};
  // The caller of a link or call that has carried nothing, by its callee, until the root has
  // answered.
  std::map<Rank, Rank> silent_links_;
  // Each rank's peers since it came here; erased when it leaves.
  std::map<Rank, std::set<Rank>> peers_;
};

}  // namespace ferry::protocol::directory
