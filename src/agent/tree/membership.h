// Runs a member of the tree on the event loop and the mesh, for an agent or for the launcher.
#pragma once

#include "net/mesh.h"
#include "protocol/tree/member.h"

namespace ferry::agent {

class Membership {
 public:
  using Member = protocol::tree::Member;
  using Action = protocol::tree::Action;

  // `handle` gets every action but Send. Signalled comes at once, so that the log of signals is
  // never ahead of the ranks; all others come from the loop, and may destroy this object.
  Membership(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec,
             protocol::tree::Identity self, Member::Sampler sampler,
             std::function<void(const Action&)> handle);

  // Calls event(member, now), and carries out what follows.
  template <class Event>
  void apply(Event event) {
    event(member_, Clock::now());
    carry_out();
  }

  const Member* operator->() const { return &member_; }

 private:
  void carry_out();
  void dispatch_later();

  net::Mesh& mesh_;
  Member member_;
  std::function<void(const Action&)> handle_;
  std::deque<Action> undelivered_;
  net::Timer tick_;
  net::Timer dispatch_;
  Instant tick_due_ = never;
  bool dispatch_due_ = false;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();  // the mesh keeps its subscribers
};

}  // namespace ferry::agent
