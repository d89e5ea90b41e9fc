#include "protocol/drain/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace ferry::protocol::drain {
namespace {

std::string find_duty_to_others(const Duties& duties) {
  if (duties.leaving) return fmt::format("the move of rank {} to end", *duties.leaving);
  // A source that has consented may need to hear from here before it can go on, unless the root
  // can tell it that the rank has arrived.
  for (const auto& [rank, source, phase] : duties.arrivals) {
    if (phase >= MovePhase::commit)
      return fmt::format("{} to end its move of rank {}", source, rank);
  }
  if (duties.discards_an_arrival) return "the files of an aborted move to be removed";
  if (duties.syncing_files) return "the files of exited ranks to be written out";
  if (duties.syncing_mounts) return "its file systems to be written out";
  if (duties.witnesses_a_vote) return "the votes that it witnesses to end";
  return duties.close_to_job_exit ? "ranks that have long been out of touch" : "";
}

}  // namespace

Handover::Decision Handover::advance(const Duties& duties) {
  constexpr const char* successors = "other nodes to take its place in the tree";
  if (step_ != Step::serving) return {step_ == Step::done ? "" : successors};
  if (std::string duty = find_duty_to_others(duties); !duty.empty()) return {std::move(duty)};
  if (duties.exited.empty()) {
    if (!duties.files_failure.empty()) return {.failure = duties.files_failure};
    step_ = Step::leaving_tree;
    return {.waiting_for = successors, .retire = true};
  }
  const Rank rank = duties.exited.front().rank;
  Decision decision{fmt::format("a node to take over rank {}, which has exited", rank)};
  if (!duties.sending_exited_rank) decision.send = SendExitedRank{rank, sends_++};
  return decision;
}

void Handover::on_left_tree() {
  if (step_ == Step::leaving_tree) step_ = Step::done;
}

bool Handover::undo() {
  return std::exchange(step_, Step::serving) != Step::serving;
}

std::optional<NodeId> choose_exited_rank_host(std::span<const NodeView> nodes, NodeId self,
                                              std::uint32_t attempt, bool job_has_ended) {
  std::vector<NodeId> hosts;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const auto& [report, in_touch] = nodes[node];
    const bool busy = job_has_ended || report.running() > 0;
    if (node != self && in_touch && busy && report.cordon == Cordon::open) hosts.push_back(node);
  }
  if (hosts.empty()) return std::nullopt;
  return hosts[(self + attempt) % hosts.size()];
}

bool are_all_hosts_closed(std::span<const NodeView> nodes) {
  bool has_host = false;
  for (const auto& [report, in_touch] : nodes) {
    if (!report.moves.empty()) return false;
    if (report.running() == 0) continue;
    if (!in_touch || report.cordon == Cordon::open || report.drain_under_way) return false;
    has_host = true;
  }
  return has_host;
}

}  // namespace ferry::protocol::drain
