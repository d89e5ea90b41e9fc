#include "agent/tree/membership.h"

namespace ferry::agent {

namespace tree = protocol::tree;

Membership::Membership(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec,
                       tree::Identity self, Member::Sampler sampler,
                       std::function<void(const Action&)> handle)
    : mesh_(mesh),
      member_(spec, self, std::move(sampler), Clock::now()),
      handle_(std::move(handle)),
      tick_(loop),
      dispatch_(loop) {
  const std::weak_ptr alive = alive_;
  mesh.subscribe<tree::Message>(
      net::Topic::tree, [this, alive](NodeId from, tree::Message message) {
        if (alive.expired()) return;
        apply([&](Member& member, Instant now) { member.receive(from, message, now); });
      });
  mesh.on_trouble([this, alive](NodeId node, const Error&) {
    if (!alive.expired()) apply([&](Member& member, Instant now) { member.trouble(node, now); });
  });
  carry_out();
}

void Membership::carry_out() {
  for (Action& action : member_.take_actions()) {
    if (const auto* send = std::get_if<tree::Send>(&action)) {
      mesh_.send(send->to, net::Topic::tree, send->message);
    } else if (std::holds_alternative<tree::Signalled>(action)) {
      handle_(action);
    } else {
      undelivered_.push_back(std::move(action));
    }
  }
  if (!undelivered_.empty()) dispatch_later();
  if (member_.next_tick() >= tick_due_) return;
  tick_due_ = member_.next_tick();
  tick_.at(tick_due_, [this] {
    tick_due_ = never;
    apply([](Member& member, Instant now) { member.tick(now); });
  });
}

void Membership::dispatch_later() {
  if (std::exchange(dispatch_due_, true)) return;
  dispatch_.after(0s, [this] {
    const Action action = std::move(undelivered_.front());
    undelivered_.pop_front();
    dispatch_due_ = false;
    if (!undelivered_.empty()) dispatch_later();
    const auto handle = handle_;
    handle(action);
  });
}

}  // namespace ferry::agent
