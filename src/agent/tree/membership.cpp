#include "agent/tree/membership.h"

#include "agent/request.h"
#include "net/callee_state.h"
#include "net/echo.h"

namespace ferry::agent {

namespace tree = protocol::tree;

namespace {

constexpr std::size_t echoes_max = 64;  // each has a socket

tree::Finding finding_of(const Error& error) {
  const bool is_displaced = net::judge_callee(error) == net::CalleeState::displaced;
  return is_displaced ? tree::Finding::refused : tree::Finding::unknown;
}

}  // namespace

Membership::Membership(net::Loop& loop, net::Mesh& mesh, const protocol::JobSpec& spec,
                       tree::Identity self, Member::Sampler sampler,
                       std::function<void(const Action&)> handle)
    : Driver(loop, spec, self, std::move(sampler), Clock::now()),
      loop_(loop),
      mesh_(mesh),
      job_(spec.id),
      self_(self.node),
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
    if (std::holds_alternative<tree::Probe>(send->message) && send->to != launcher_node)
      await_datagram(net::send_sign_of_life(loop_, mesh_.address_of(send->to), job_ + self_,
                                            [this, node = send->to] { udp_closed_.insert(node); }));
  } else if (const auto* inquiry = std::get_if<tree::Inquire>(&action)) {
    inquire(inquiry->node);
  } else if (std::holds_alternative<tree::Signalled>(action)) {
    handle_(action);
  } else {
    undelivered_.push_back(std::move(action));
    dispatch_later();
  }
}

void Membership::inquire(NodeId node) {
  if (inquiries_.contains(node)) return;
  const auto hear = [this, node](const Result<Response>& answer) {
    const auto* serving = answer ? std::get_if<protocol::Serving>(&answer->reply) : nullptr;
    const bool has_left = serving != nullptr && !serving->this_job;
    if (!answer && net::is_refusal(answer.error())) {
      check_refusal(node);
    } else {
      apply([&](Member& member, Instant now) {
        if (has_left) return member.hear_of(node, tree::Finding::left, serving->ending, now);
        member.hear_of(node, answer ? tree::Finding::unknown : finding_of(answer.error()), {}, now);
      });
    }
    inquiries_.erase(node);
  };
  inquiries_[node] = request(loop_, mesh_.address_of(node), mesh_.credentials(), protocol::Ping{},
                             timeouts::absent_node_answer, hear);
}

// A reset may be a firewall's, so it counts only if the host also calls the agent's UDP port
// closed. Each datagram from the node starts anew the time for which refusals must last.
void Membership::check_refusal(NodeId node) {
  const auto noting = [this, node](tree::Finding finding) {
    return [=, this] {
      apply([=](Member& member, Instant now) { member.hear_of(node, finding, {}, now); });
    };
  };
  if (udp_closed_.erase(node) > 0) noting(tree::Finding::refused)();
  if (net::take_sign_of_life(loop_, job_ + node)) noting(tree::Finding::unknown)();
  await_datagram(net::request_echo(loop_, mesh_.address_of(node), noting(tree::Finding::unknown),
                                   noting(tree::Finding::refused)));
}

void Membership::await_datagram(net::Pending answer) {
  if (echoes_.size() == echoes_max) echoes_.pop_front();
  echoes_.push_back(std::move(answer));
  echo_limit_.after(timeouts::absent_node_answer, [this] { echoes_.clear(); });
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
