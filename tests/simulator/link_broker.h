// Drives the real exchange on made-up sockets, as agent::LinkBroker does on real ones.
#pragma once

#include "protocol/directory/link_router.h"
#include "simulator/cluster.h"

namespace ferry::simulator {

class LinkBroker {
 public:
  explicit LinkBroker(Agent& agent);

  void refresh(Rank rank);
  bool act();  // whether there was anything to do

  protocol::directory::LinkRouter router;

 private:
  using Attempt = protocol::directory::Attempt;

  void connect(const protocol::directory::Call& call);
  void read_answer(Attempt attempt);
  void accept(const SocketPointer& socket);
  void read_hello(protocol::directory::Ticket ticket);
  void meet_stranger(const SocketPointer& socket);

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
  void perform(const protocol::directory::LeavePath&) {}  // nodes have one path here
  void perform(const protocol::directory::TryPath&) {}    // and it carries all or nothing
  void perform(const protocol::history::Note& note);
  void perform(const protocol::JobExit& job_exit);

  Agent& agent_;
  std::map<Attempt, SocketPointer> outgoing_;  // null while it connects
  std::map<protocol::directory::Ticket, SocketPointer> incoming_;
  protocol::directory::Ticket last_ticket_ = 0;
};

}  // namespace ferry::simulator
