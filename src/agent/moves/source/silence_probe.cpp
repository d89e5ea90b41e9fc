#include "agent/moves/source/silence_probe.h"

namespace ferry::agent {
namespace {

constexpr std::size_t sampled_nodes_max = 16;

// A node on this host answers whatever the state of the link.
bool shows_own_link(const TransferContext& transfer, NodeId node) {
  const Context& context = transfer.node.context;
  const auto is_near = [&](NodeId other) { return context.spec.share_a_host(context.self, other); };
  return node != launcher_node && (!is_near(node) || is_near(transfer.destination()));
}

// The witnesses are neighbours, and may be out of reach together with the destination. So a sample
// of the whole job is asked too.
std::set<NodeId> choose_probed_nodes(const TransferContext& transfer) {
  const Context& context = transfer.node.context;
  const std::vector<NodeId>& witnesses = transfer.machine.plan().witnesses;
  std::set<NodeId> nodes(witnesses.begin(), witnesses.end());
  const std::vector<NodeId> others = context.spec.others_after(context.self);
  const std::size_t count = std::min(others.size(), sampled_nodes_max);
  for (std::size_t index = 1; index <= count; ++index)
    nodes.insert(others[index * others.size() / count - 1]);
  std::erase_if(nodes, [&](NodeId node) { return !shows_own_link(transfer, node); });
  nodes.insert(transfer.destination());
  return nodes;
}

}  // namespace

SilenceProbe::SilenceProbe(const TransferContext& transfer)
    : transfer_(transfer), timer_(transfer.node.context.loop) {
  for (const NodeId node : choose_probed_nodes(transfer)) dial(node);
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
// of reach too. With no third node that is known to be up, only a copy beside running ranks is
// worth a wait.
bool SilenceProbe::may_blame_own_link() const {
  const protocol::MovePhase phase = transfer_.machine.move().phase();
  const bool is_running = phase < protocol::MovePhase::flush;
  if (std::ranges::none_of(transfer_.machine.plan().witnesses,
                           [this](NodeId node) { return shows_own_link(transfer_, node); }))
    return is_running && transfer_.machine.step() > Source::Step::prepare;
  return is_running || transfer_.node.running_ranks() < transfer_.node.context.spec.rank_count();
}

}  // namespace ferry::agent
