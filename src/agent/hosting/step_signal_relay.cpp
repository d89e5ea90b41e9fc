#include "agent/hosting/step_signal_relay.h"

#include "agent/tree/suspension_watch.h"
#include "base/random.h"
#include "base/timeouts/job.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

StepSignalRelay::StepSignalRelay(Context& context, Ranks& ranks, Tree& tree)
    : context_(context), ranks_(ranks), tree_(tree), repeat_(context.loop) {
  context.mesh.subscribe<Message>(net::Topic::step_signals,
                                  std::bind_front(&StepSignalRelay::receive, this));
}

void StepSignalRelay::on_signal(int number) {
  ranks_.missed_signals().on_signal(number);
  const protocol::AgentOptions& agents = context_.spec.agents;
  if (agents.launcher != protocol::Launcher::slurm || !tree_.has_new_agents() ||
      std::to_string(own_allocation()) != agents.allocation)
    return;
  tree_.request_cluster_view([this, number](const auto& nodes) { relay(number, nodes); });
}

void StepSignalRelay::relay(int number, std::span<const protocol::NodeView> nodes) {
  const Unanswered signal{{random_number(), number}, Clock::now() + context_.spec.node_timeout};
  for (const protocol::NodeView& node : nodes) {
    if (node.report.allocation != 0 && node.report.allocation != own_allocation())
      unanswered_[{node.report.node, signal.message.id}] = signal;
  }
  repeat();
}

void StepSignalRelay::repeat() {
  std::erase_if(unanswered_, [](const auto& entry) { return Clock::now() > entry.second.limit; });
  for (auto& [key, signal] : unanswered_) {
    signal.message.sender_age = Clock::now() - started_at_;
    context_.mesh.send(key.first, net::Topic::step_signals, signal.message);
  }
  if (!unanswered_.empty()) repeat_.after(timeouts::relayed_signal_retry, [this] { repeat(); });
}

// Slurm's signals have no ids. But a node tells of each once, so its message is of a new signal
// only if it has told of all the recent ones with that number.
bool StepSignalRelay::match_delivery(NodeId from, const Message& message) {
  const auto has_message = [&](const Delivery& delivery) {
    return delivery.ids.contains(from) && delivery.ids.at(from) == message.id;
  };
  if (std::ranges::any_of(delivered_, has_message)) return true;
  const Duration age_max =
      std::min(message.sender_age, context_.spec.node_timeout + timeouts::job_signal_skew);
  const auto match = std::ranges::find_if(delivered_, [&](const Delivery& delivery) {
    return delivery.number == message.number && !delivery.ids.contains(from) &&
           Clock::now() - delivery.at <= age_max;
  });
  if (match == delivered_.end()) return false;
  match->ids[from] = message.id;
  return true;
}

// Like Slurm's own, the signal goes to the processes, and a move passes on what they have got.
void StepSignalRelay::receive(NodeId from, Message message) {
  if (std::exchange(message.is_receipt, true)) return void(unanswered_.erase({from, message.id}));
  context_.mesh.send(from, net::Topic::step_signals, message);
  if (match_delivery(from, message)) return;
  if (delivered_.size() == protocol::tree::SignalLog::kept_max) delivered_.pop_back();
  delivered_.push_front({message.number, Clock::now(), {{from, message.id}}});
  ranks_.missed_signals().on_signal(message.number);
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (const auto process = ranks_.process(report.rank)) process->send_signal(message.number);
  }
}

}  // namespace ferry::agent
