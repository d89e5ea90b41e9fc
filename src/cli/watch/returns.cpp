#include "cli/watch/returns.h"

#include <algorithm>

#include "agent/request.h"
#include "base/log.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"
#include "cli/rejoin/agent_restart.h"

namespace ferry::cli {
namespace {

constexpr std::ptrdiff_t attempts_max = 64;  // at once

}  // namespace

void Returns::update(std::span<const protocol::NodeView> views) {
  for (Node& node : nodes_) node.absent = false;
  for (NodeId id = 0; id < views.size(); ++id) {
    const auto& [report, in_touch] = views[id];
    Node& node = nodes_[id];
    // A new root may know nothing of a node that left before its time.
    const bool is_known = report.incarnation != 0;
    node.needs_reboot = !is_known || report.cordon != protocol::Cordon::open;
    if (is_known) {
      node.boot = report.boot;
      node.released &= std::exchange(node.incarnation, report.incarnation) == report.incarnation;
    }
    // A lost node that has ranks either comes back with them, or ends the job.
    node.absent = !in_touch && report.ranks.empty() && !spec_.nodes[id].is_vacant();
    node.in_touch = in_touch;
    if (!in_touch) continue;
    node.released &= node.needs_reboot;
    node.delay = {};
    node.last_failure.clear();
  }
}

std::vector<NodeId> Returns::due() const {
  std::vector<NodeId> due;
  const auto busy =
      std::ranges::count_if(nodes_, [](const Node& node) { return node.attempt != nullptr; });
  for (NodeId id = 0; id < nodes_.size() && spec_.rejoin_config.automatic; ++id) {
    const Node& node = nodes_[id];
    if (!node.absent || node.attempt || Clock::now() < node.next_attempt) continue;
    const auto has_relieved = [&](NodeId other) { return spec_.share_a_role(id, other); };
    if (spec_.nodes[id].allocation.empty() && !spec_.nodes[id].is_vacant() &&
        std::ranges::none_of(spec_.others_after(id), has_relieved))
      due.push_back(id);
  }
  std::ranges::stable_sort(due, {}, [this](NodeId id) { return nodes_[id].next_attempt; });
  due.resize(std::clamp<std::ptrdiff_t>(attempts_max - busy, 0, std::ssize(due)));
  return due;
}

void Returns::restart(NodeId node) {
  nodes_[node].attempt =
      agent::request(loop_, spec_.nodes[node].address, credentials_, protocol::Ping{},
                     timeouts::agent_ping, [this, node](const Result<agent::Response>& answer) {
                       if (!answer) return start(node);
                       nodes_[node].attempt.reset();
                       postpone(node);
                     });
}

void Returns::start(NodeId node) {
  Node& known = nodes_[node];
  const bool is_new = generation_of(known.incarnation) < spec_.nodes[node].generation();
  const auto boot = known.released || is_new ? std::nullopt : std::optional(known.boot);
  known.attempt = restart_agent(loop_, spec_, credentials_,
                                restart_command(spec_, node, boot, !known.needs_reboot),
                                [this, node](const auto& outcome) { end_attempt(node, outcome); });
}

void Returns::announce(NodeId node) {
  const auto hear = [this, node](const Result<agent::Response>& answer) {
    const auto* boot = answer ? std::get_if<protocol::Boot>(&answer->reply) : nullptr;
    if (boot != nullptr) {
      say("{} has rejoined the job{}", spec_.nodes[node].name,
          boot->why_closed.empty() ? " as a spare" : ", and stays drained: " + boot->why_closed);
    }
    nodes_[node].attempt.reset();
  };
  nodes_[node].attempt = agent::request(loop_, spec_.nodes[node].address, credentials_,
                                        protocol::AskBoot{}, timeouts::agent_ping, hear);
}

void Returns::end_attempt(NodeId node, const Result<pid_t>& outcome) {
  postpone(node);
  if (outcome) return announce(node);
  if (std::exchange(nodes_[node].last_failure, outcome.error().message) != outcome.error().message)
    log_info("rejoin: {}; trying again from time to time", outcome.error().message);
  nodes_[node].attempt.reset();
}

void Returns::postpone(NodeId node) {
  Node& known = nodes_[node];
  known.delay = std::clamp(2 * known.delay, timeouts::rejoin_retry_min, timeouts::rejoin_retry_max);
  known.next_attempt = Clock::now() + known.delay;
}

void Returns::release(NodeId node) {
  Node& known = nodes_[node];
  known.released = true;
  known.delay = {};
  known.next_attempt = {};
}

}  // namespace ferry::cli
