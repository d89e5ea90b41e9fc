#include "agent/tree/membership.h"

namespace ferry::agent {

namespace tree = protocol::tree;

Membership::Membership(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec,
                       tree::Identity self, Member::Sampler sampler,
                       std::function<void(const Action&)> handle)
    : Driver(loop, spec, self, std::move(sampler), Clock::now()),
      mesh_(mesh),
      handle_(std::move(handle)),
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
  run();
}

void Membership::perform(Action& action) {
  if (const auto* send = std::get_if<tree::Send>(&action)) {
    mesh_.send(send->to, net::Topic::tree, send->message);
  } else if (std::holds_alternative<tree::Signalled>(action)) {
    handle_(action);
  } else {
    undelivered_.push_back(std::move(action));
    dispatch_later();
  }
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
