#include "protocol/directory/partition_detector.h"

#include <fmt/core.h>

#include <utility>

#include "base/timeouts/network.h"

namespace ferry::protocol::directory {
namespace {

using history::Note;

}  // namespace

void PartitionDetector::on_unreached(Rank caller, const RankLocation& callee, Instant now) {
  const NodeId node = callee.location.node;
  if (node == self_) return;
  Cut& cut = cuts_.try_emplace(node, Cut{now}).first->second;
  const Duration limit = spec_.node_timeout + timeouts::partition_redial;
  const Duration gap = now - std::exchange(cut.last_seen, now);
  if (gap > limit) {
    cut = {now};
    return;
  }
  cut.length += std::min(gap, timeouts::partition_gap_max);

  const std::string& here = spec_.nodes[self_].name;
  const std::string& there = spec_.nodes[node].name;
  const double timeout_seconds = to_seconds(spec_.node_timeout);
  if (cut.length >= limit) {
    actions_.emplace_back(JobExit{
        exit_stopped_by_ferry,
        fmt::format("node {} could not connect to node {} for over {:g} s, though both are up, so "
                    "rank {} cannot reach rank {}; check the network between them",
                    here, there, timeout_seconds, caller, callee.rank)});
  } else if (cut.length >= std::min(timeouts::partition_warning, limit / 2) &&
             !std::exchange(cut.warned, true)) {
    actions_.emplace_back(
        Note{Note::Kind::cut,
             fmt::format(
                 "{}, so rank {} cannot reach rank {}; mend the network or drain one of the two, "
                 "or the job stops after {:g} s of this",
                 there, caller, callee.rank, timeout_seconds),
             true});
  }
}

bool PartitionDetector::is_cut(NodeId node) const {
  const auto cut = cuts_.find(node);
  return cut != cuts_.end() && cut->second.length > timeouts::link_connect;
}

void PartitionDetector::on_contact(NodeId node) {
  const auto cut = cuts_.extract(node);
  if (!cut || !cut.mapped().warned) return;
  actions_.emplace_back(Note{Note::Kind::mended, spec_.nodes[node].name, true});
}

void PartitionDetector::reset_times() {
  for (auto& [node, cut] : cuts_) cut.length = {};
}

}  // namespace ferry::protocol::directory
