// Finding a parent, and merging trees. A tree that accounts for every rank looks for nobody: any
// other tree misses ranks, and does the looking.
#include <numeric>

#include "protocol/tree/member.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::uint32_t random_probes = 3;
constexpr std::uint32_t sweep_probes_min = 8;
constexpr std::uint32_t swept_per_heartbeat_max = 32;  // each costs a connection

// Visits every node, and spans the job in one heartbeat: a dead rack cannot hide the living.
NodeId stride_for(NodeId node_count) {
  NodeId stride = (node_count - 1) / swept_per_heartbeat_max + 1;
  while (std::gcd(stride, node_count) > 1) ++stride;
  return stride;
}

}  // namespace

void Member::search() {
  const bool is_quiet = now_ - search_.last_round < timing_.hurry / 2 && search_.rounds > 0;
  if (is_quiet || dismissed_at_ || has_given_up()) return;
  search_.last_round = now_;
  // In a job on two nodes the launcher is the witness of moves, and must be within their reach.
  if (is_launcher()) std::ranges::for_each(bulletin_.elders, [this](NodeId node) { probe(node); });
  if (!wants_to_search()) return;

  if (search_.rounds++ == 0 && !is_launcher()) return probe_at_random();
  if (!is_launcher()) std::ranges::for_each(bulletin_.elders, [this](NodeId node) { probe(node); });
  for (const NodeId node : search_.leads) probe(node);
  sweep();
}

bool Member::wants_to_search() const {
  // The launcher may hang on a root that is cut off from the others.
  if (parent_) return is_launcher() && now_ - last_complete_ > timing_.silence;
  if (is_leaf()) return true;
  if (judge_->term() < timing_.silence) return facts_.launched || self_.node != 0;
  if (facts_.ending) return !bulletin_.attended && now_ - ended_at_ < timing_.patience;
  return judge_->longest_missing(true) >= timing_.silence;
}

bool Member::probe(NodeId node) {
  if (node >= spec_.node_count() || node == self_.node || node == parent()) return false;
  if (table_.in_touch(node)) return false;
  send(node, Probe{is_leaf() ? launcher_node : root()});
  return true;
}

// Random parents keep the tree shallow, and keep orphans from all calling on one node.
void Member::probe_at_random() {
  const NodeId limit = retired_ ? spec_.node_count() : self_.node;
  for (std::uint32_t count = 0; count < std::min(random_probes, limit); ++count) {
    probe(limit <= random_probes ? count : random_() % limit);
  }
  // A node that is back in service may be lower than the root that it hung from.
  if (!search_.leads.empty() && search_.leads.front() > self_.node) probe(search_.leads.front());
}

// Goes round all the nodes twice in a node timeout, or as often as the bound on connections allows.
// A node that is short of CPU calls on one at a time: its handshakes would make more orphans.
void Member::sweep() {
  const auto rounds = std::max<std::int64_t>(timing_.timeout / timing_.heartbeat / 2, 1);
  const auto count = std::max<std::uint32_t>(spec_.node_count() / rounds + 1, sweep_probes_min);
  const std::size_t enough = actions_.size() + (is_behind_ ? 1 : count);
  const NodeId stride = stride_for(spec_.node_count());
  for (NodeId step = 0; step < spec_.node_count() && actions_.size() < enough; ++step) {
    // Orphans start at different nodes, so as not to call on the same ones together.
    const NodeId node = (search_.cursor + self_.node % stride) % spec_.node_count();
    if (swept_.size() == swept_per_heartbeat_max && !swept_.contains(node)) return;
    if (probe(node)) swept_.insert(node);
    search_.cursor = (search_.cursor + stride) % spec_.node_count();
  }
}

void Member::handle(NodeId from, const Probe& probe) {
  if (is_launcher() || has_given_up()) return;
  if (!retired_) send(from, Offer{bulletin_.path, bulletin_.ranks_accounted});
  if (probe.root < root() && from != parent()) send(from, Probe{retired_ ? launcher_node : root()});
}

void Member::handle(NodeId from, const Offer& offer) {
  if (from == parent() || !accepts_path(offer.path) || dismissed_at_ || has_given_up()) return;
  if (is_launcher()) return consider_as_launcher(from, offer);
  if (parent_ && offer.path.front() >= root()) return;

  // A higher node may still believe in a root that is dead. Once it has had the time to notice, its
  // offer is a way round a broken link.
  const bool is_desperate = judge_ && judge_->term() > 2 * timing_.silence;
  if (from < self_.node || retired_ || is_desperate) attach(from);
}

void Member::consider_as_launcher(NodeId from, const Offer& offer) {
  const bool is_better = !parent_ || (now_ - last_complete_ > timing_.silence &&
                                      offer.ranks_accounted > bulletin_.ranks_accounted);
  if (!is_better) return;
  if (offer.path.size() == 1) return attach(from);
  probe(offer.path.front());
  // Somebody is alive, whose root will judge better than a launcher that cannot reach it.
  if (!parent_ && offer.ranks_accounted == spec_.rank_count()) judge_.emplace(spec_, table_, now_);
}

}  // namespace ferry::protocol::tree
