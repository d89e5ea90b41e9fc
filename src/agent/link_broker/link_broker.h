// Gives the channels of this node's ranks their links, wherever the peers run now.
// protocol::directory::LinkRouter makes the decisions. This class has the sockets, the key and the
// clock.
#pragma once

#include "agent/context.h"
#include "agent/driver.h"
#include "agent/hosting/ranks.h"
#include "agent/link_broker/outgoing_call.h"
#include "agent/link_broker/relay_host.h"
#include "agent/tree/tree.h"
#include "protocol/directory/link_router.h"

namespace ferry::agent {

class LinkBroker final : Driver<protocol::directory::LinkRouter> {
 public:
  LinkBroker(Context& context, Ranks& ranks, Tree& tree);

  void dial(Rank caller, const protocol::Dial& dial);
  void answer(Fd socket, ByteView unchecked_hello);
  void on_rank_change(Rank rank);

  // Call hold() before Flush, and at the destination when a move starts. It drops the rank's own
  // dials, and parks calls to the rank until release(), departed() or arrived(). Call those in the
  // same turn of the loop that sends Resume, because the rank's dials are ignored until then.
  void hold(Rank rank);
  void release(Rank rank);  // after Resume: the rank is still here, or will not come
  void departed(Rank rank, Location now);

  // After Resume at the destination. Publishes the new location and returns how many messages that
  // took. `peers` is what the source's known_peers() gave, so that no greeting needs a lookup.
  using RankLocation = protocol::directory::RankLocation;
  std::uint32_t arrived(Rank rank, std::span<const RankLocation> peers);
  std::vector<RankLocation> known_peers(Rank rank) const { return router_.known_peers(rank); }

  // From a rank's commit until its Resumed. Ranks that greet each other meanwhile need no call.
  void expect_greetings(Rank rank) { router_.expect_greetings(rank); }
  void end_greetings(Rank rank);

  using MtuDetector = protocol::directory::MtuBlackholeDetector;
  MtuDetector::Copy begin_copy(NodeId node) { return router_.mtu_detector().begin_copy(node); }
  bool on_copy_sample(MtuDetector::Copy& copy, MtuDetector::CopySample sample);

  RelayHost& relay() { return relay_; }
  PathFinder& paths() { return paths_; }
  const PathFinder& paths() const { return paths_; }

  // A drained node holds no shard of the directory.
  void retire();
  void rejoin() { router_.rejoin(); }

 private:
  struct IncomingCall {
    Line line;
    Hello hello;
  };

  void refresh(Rank rank);
  Result<std::pair<Line, Line>> make_line_for(const protocol::directory::Call& call);
  void take_call(Line line, const Hello& hello, const protocol::directory::Call& call);
  void refuse_relayed(const Line& line, const Hello& hello,
                      const protocol::directory::Call& call) const;
  void on_progress(protocol::directory::Attempt attempt, const OutgoingCall::Progress& progress);

  void perform(Action& action) override;
  void perform(const protocol::directory::Place& place);
  void perform(const protocol::directory::HangUp& hang_up);
  void perform(const protocol::directory::HandOver& hand_over);
  void perform(const protocol::directory::ReportFailure& report);
  void perform(const protocol::directory::Admit& admit);
  void perform(const protocol::directory::Join& join);
  void perform(const protocol::directory::Refuse& refuse);
  void perform(const protocol::directory::Send& send);
  void perform(const protocol::directory::AskRoot& ask);
  void perform(const protocol::directory::UseSmallPackets& use);
  void perform(const protocol::directory::LeavePath& leave) { paths_.leave_link_path(leave.node); }
  void perform(const protocol::directory::TryPath& trial);
  void perform(const protocol::history::Note& note) { tree_.record(note); }
  void perform(const protocol::JobExit& job_exit) { tree_.stop_job(job_exit); }

  Context& context_;
  Ranks& ranks_;
  Tree& tree_;
  PathFinder paths_;
  Inboxes inboxes_;
  RelayHost relay_{context_, ranks_, paths_, inboxes_};
  protocol::directory::LinkRouter& router_ = machine_;
  std::map<protocol::directory::Attempt, OutgoingCall> outgoing_;
  std::map<protocol::directory::Ticket, IncomingCall> incoming_;
  protocol::directory::Ticket last_ticket_ = 0;
  std::vector<net::Pending> mss_clamped_paths_;
};

}  // namespace ferry::agent
