#include "agent/moves/source/silence_probe.h"

namespace ferry::agent {

SilenceProbe::SilenceProbe(const TransferContext& transfer)
    : transfer_(transfer), timer_(transfer.node.context.loop) {
  const Context& context = transfer.node.context;
  const auto is_near = [&](NodeId node) { return context.spec.share_a_host(context.self, node); };
  dial(transfer.destination());
  for (const NodeId node : transfer.machine.plan().witnesses) {
    if (node != launcher_node && (!is_near(node) || is_near(transfer.destination()))) dial(node);
  }
  timer_.after(transfer.node.timing.connect_probe, [this] {
    const bool is_cut_off = !is_answered_ && may_blame_own_link();
    transfer_.feed([=](Source& source, Instant now) { source.on_probed(is_cut_off, now); });
  });
}

void SilenceProbe::dial(NodeId node) {
  const Context& context = transfer_.node.context;
  dials_.push_back(net::connect_to(
      context.loop, context.spec.nodes[node].address, transfer_.node.timing.silence,
      [this, node](const Result<Fd>& socket) {
        is_answered_ |= socket || socket.error().error_number == ECONNREFUSED;
        if (socket && node == transfer_.destination())
          transfer_.feed([](Source& source, Instant) { source.on_connect_probe_answered(); });
      }));
}

// Frozen ranks must not wait for a destination that may be dead, unless the rest of the job is out
// of reach too. With no third node to ask, only a copy beside running ranks is worth a wait.
bool SilenceProbe::may_blame_own_link() const {
  const protocol::MovePhase phase = transfer_.machine.move().phase();
  const bool is_running = phase < protocol::MovePhase::flush;
  if (dials_.size() == 1) return is_running && transfer_.machine.step() > Source::Step::prepare;
  return is_running || transfer_.node.running_ranks() < transfer_.node.context.spec.rank_count();
}

}  // namespace ferry::agent
