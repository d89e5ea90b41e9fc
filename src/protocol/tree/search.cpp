#include "protocol/tree/search.h"

#include <numeric>

namespace ferry::protocol::tree {
namespace {

constexpr std::uint32_t random_probes = 3;
constexpr std::uint32_t sweep_probes_min = 8;
constexpr std::uint32_t swept_per_heartbeat_max = 32;  // each probe costs a connection

// The stride visits every node, and spans the whole job in one heartbeat. So a dead rack does not
// delay the search for live nodes.
NodeId stride_for(NodeId node_count) {
  NodeId stride = (node_count - 1) / swept_per_heartbeat_max + 1;
  while (std::gcd(stride, node_count) > 1) ++stride;
  return stride;
}

}  // namespace

void ParentSearch::restart(Start start) {
  search_ = {.since = state_.now, .leads = state_.root_broadcast.path, .start = start};
  const std::optional<NodeId> open = state_.root_broadcast.next_parent;
  if (open && std::ranges::count(search_.leads, *open) == 0) search_.leads.push_back(*open);
}

void ParentSearch::run_round() {
  const Duration pause = is_starved() ? state_.timing.heartbeat : state_.timing.hurry;
  const bool is_quiet = state_.now - search_.last_round < pause / 2 && search_.rounds > 0;
  if (is_quiet || state_.dismissed_at || state_.has_given_up()) return;
  search_.last_round = state_.now;
  // In a job on two nodes the launcher is the witness of moves, so it keeps connections to the
  // nodes.
  if (state_.is_launcher())
    std::ranges::for_each(state_.root_broadcast.root_candidates,
                          [this](NodeId node) { probe(node); });
  if (!wants_to_search()) return;

  if (search_.rounds++ == 0 && !state_.is_launcher()) return probe_at_random();
  if (!state_.is_launcher())
    std::ranges::for_each(state_.root_broadcast.root_candidates,
                          [this](NodeId node) { probe(node); });
  for (const NodeId node : search_.leads) probe(node);
  sweep();
}

bool ParentSearch::wants_to_search() const {
  // The launcher may be attached to a root that is cut off from the other nodes.
  if (state_.parent)
    return state_.is_launcher() && launcher_.since_complete() > state_.timing.silence;
  if (state_.is_leaf()) return true;
  if (root_.job_monitor().term() < state_.timing.silence)
    return search_.start == Start::at_once && (state_.facts.launched || state_.self.node != 0);
  if (state_.facts.ending)
    return state_.root_broadcast.attended
               ? root_.job_monitor().awaits_output_of_silent_node(*state_.facts.ending)
               : state_.now - state_.ended_at < state_.timing.rejoin_timeout ||
                     (!state_.facts.ending->missing_output.empty() &&
                      !root_.job_monitor().rest_is_gone());
  return root_.job_monitor().longest_missing(true) >= state_.patience.silence();
}

bool ParentSearch::probe(NodeId node) {
  if (node >= state_.spec.node_count() || node == state_.self.node || node == state_.parent_node())
    return false;
  if (state_.table.in_touch(node) || state_.spec.nodes[node].is_vacant()) return false;
  Probe probe{.root = state_.is_leaf() ? launcher_node : state_.root(),
              .launcher = state_.facts.launcher};
  if (state_.is_stop_unconfirmed) probe.stop = state_.facts.ending->job_exit;
  if (!state_.is_launcher() && generation_of(state_.self.incarnation) > 0)
    probe.replacement = {state_.self.node, state_.spec.nodes[state_.self.node]};
  state_.send(node, std::move(probe));
  return true;
}

// Random parents keep the tree shallow, and keep the orphans from all probing the same node.
void ParentSearch::probe_at_random() {
  const NodeId limit = state_.retired ? state_.spec.node_count() : state_.self.node;
  for (std::uint32_t count = 0; count < std::min(random_probes, limit); ++count) {
    probe(limit <= random_probes ? count : state_.random() % limit);
  }
  // A node that is back in service may have a lower number than its former root.
  if (!search_.leads.empty() && search_.leads.front() > state_.self.node)
    probe(search_.leads.front());
}

// Probes all nodes twice in a brief timeout, or as often as the limit on connections allows. A node
// that is short of CPU probes one node at a time, because more handshakes would delay its
// heartbeats and make more orphans.
void ParentSearch::sweep() {
  const auto rounds =
      std::max<std::int64_t>(state_.timing.brief_timeout / state_.timing.heartbeat / 2, 1);
  const auto count =
      std::max<std::uint32_t>(state_.spec.node_count() / rounds + 1, sweep_probes_min);
  const std::size_t enough = state_.actions.size() + (is_starved() ? 1 : count);
  const NodeId stride = stride_for(state_.spec.node_count());
  for (NodeId step = 0; step < state_.spec.node_count() && state_.actions.size() < enough; ++step) {
    // Orphans start at different nodes, so that they do not probe the same nodes at the same time.
    const NodeId node = (search_.cursor + state_.self.node % stride) % state_.spec.node_count();
    if (swept_.size() == swept_per_heartbeat_max && !swept_.contains(node)) return;
    if (probe(node)) swept_.insert(node);
    search_.cursor = (search_.cursor + stride) % state_.spec.node_count();
  }
}

void ParentSearch::answer(NodeId from, const Probe& probe) {
  if (state_.is_launcher() || state_.has_given_up()) return;
  if (probe.replacement) state_.merge(*probe.replacement);
  if (probe.stop && probe.launcher >= state_.facts.launcher) state_.order_stop(*probe.stop);
  if (!state_.retired)
    state_.send(from, Offer{state_.root_broadcast.path, state_.root_broadcast.ranks_accounted,
                            state_.facts.ending.has_value()});
  if (probe.root < state_.root() && from != state_.parent_node())
    state_.send(from, Probe{state_.retired ? launcher_node : state_.root()});
}

bool ParentSearch::consider(NodeId from, const Offer& offer) {
  if (from == state_.parent_node() || !state_.accepts_path(offer.path) || state_.dismissed_at ||
      state_.has_given_up())
    return false;
  if (state_.is_launcher()) return consider_as_launcher(offer);
  if (state_.parent && offer.path.front() >= state_.root()) return false;

  // A higher node may still name a root that is dead, so its offer is ignored at first. Once it has
  // had time to notice, its offer is a way around a broken link.
  const bool is_overdue = !state_.parent && root_.job_monitor().term() > 2 * state_.timing.silence;
  return from < state_.self.node || state_.retired || is_overdue;
}

bool ParentSearch::consider_as_launcher(const Offer& offer) {
  const bool is_better =
      !state_.parent || (launcher_.since_complete() > state_.timing.silence &&
                         offer.ranks_accounted > state_.root_broadcast.ranks_accounted);
  if (!is_better) return false;
  if (offer.path.size() == 1) return true;
  probe(offer.path.front());
  // Some tree has every rank. Its root can decide better than a launcher that cannot reach it, so
  // the launcher restarts its timeouts while the job runs.
  const bool runs = !offer.has_ended && !state_.facts.ending;
  if (!state_.parent && runs && offer.ranks_accounted == state_.spec.rank_count())
    root_.begin_term();
  return false;
}

}  // namespace ferry::protocol::tree
