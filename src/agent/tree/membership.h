// Runs a member of the tree on the event loop and the mesh, for an agent or for the launcher.
#pragma once

#include "agent/driver.h"
#include "net/mesh.h"
#include "protocol/tree/member.h"

namespace ferry::agent {

class Membership final : public Driver<protocol::tree::Member> {
 public:
  using Member = protocol::tree::Member;

  // `handle` gets every action but Send and Inquire. Signalled is handled at once, so that the log
  // of signals is never ahead of the ranks. All other actions are handled from the loop, and may
  // destroy this object.
  Membership(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec,
             protocol::tree::Identity self, Member::Sampler sampler,
             std::function<void(const Action&)> handle);

  const Member* operator->() const { return &machine_; }
  void note_replaced(const std::vector<protocol::tree::Identity>& agents) {
    machine_.note_replaced(agents);
  }

 private:
  void perform(Action& action) override;
  void inquire(NodeId node);
  void check_refusal(NodeId node);
  void await_datagram(net::Pending answer);
  void dispatch_later();

  net::Loop& loop_;
  net::Mesh& mesh_;
  JobId job_;
  NodeId self_;
  std::map<NodeId, net::Pending> inquiries_;
  std::function<void(const Action&)> handle_;
  std::deque<Action> undelivered_;
  std::deque<net::Pending> echoes_;
  std::set<NodeId> udp_closed_;  // in answer to a sign of life, since the last check_refusal()
  net::Timer echo_limit_{loop_};
  net::Timer dispatch_;
  bool dispatch_due_ = false;
  // The mesh's callbacks outlive this object.
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

}  // namespace ferry::agent
