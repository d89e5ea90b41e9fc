#include "agent/moves/handover.h"

namespace ferry::agent {

constexpr Duration poll_interval = 5ms;

std::string Handover::advance(bool unasked) {
  if (std::string duty = left_tree_ ? "" : find_duty(); !duty.empty()) {
    poll_.after(poll_interval, site_.on_change);
    return duty;
  }
  if (!left_tree_) {
    left_tree_ = std::make_shared<bool>(false);
    bequest_.reset();
    site_.cordon = protocol::Cordon::drained;
    const protocol::NodeSpec& node = site_.context.spec.nodes[site_.context.self];
    site_.tree.record(Note{Note::Kind::drained, node.why_it_must_stay_on(), unasked});
    site_.switchboard.retire();
    site_.tree.retire([this, asked = std::weak_ptr(left_tree_)] {
      if (asked.expired()) return;
      *left_tree_ = true;
      site_.on_change();
    });
  }
  return *left_tree_ ? "" : "other nodes to take its place in the tree";
}

std::string Handover::find_duty() {
  if (!site_.leaving.empty()) {
    return fmt::format("the move of rank {} to end", site_.leaving.begin()->first);
  }
  // A source that has consented may need to hear from here before it can go on, unless the root
  // can tell it that the rank has arrived.
  for (const auto& [id, incoming] : incoming_) {
    if (incoming.adopted() || incoming.machine().phase() < protocol::MovePhase::commit) continue;
    return fmt::format("{} to end its move of rank {}", site_.name_of(incoming.report().source),
                       incoming.rank());
  }
  if (!witness_.idle()) return "the votes that it witnesses to end";
  if (site_.tree.is_close_to_verdict()) return "ranks that have long been out of touch";
  const std::vector<protocol::RankReport> exited = site_.ranks.reports();
  if (exited.empty()) return "";
  bequeath(exited.front().rank);
  return fmt::format("a node to take over rank {}, which has exited", exited.front().rank);
}

void Handover::bequeath(Rank rank) {
  if (!bequest_ || bequest_->finished()) bequest_.emplace(site_, rank, bequests_++);
}

void Handover::undo() {
  bequest_.reset();
  if (!std::exchange(left_tree_, nullptr)) return;
  site_.tree.rejoin();
  site_.switchboard.rejoin();
}

}  // namespace ferry::agent
