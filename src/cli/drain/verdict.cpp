#include "cli/drain/verdict.h"

#include <algorithm>

#include "base/timeouts/commands.h"
#include "cli/drain/absent_node.h"
#include "net/callee_state.h"

namespace ferry::cli {
namespace {

// Only a drained node loses its place.
bool was_given_back(const Contact& contact, NodeId node) {
  const Result<protocol::JobSpec> spec = fetch_spec(contact);
  return spec && spec->rejoin_config.borrows &&
         spec->nodes[node].generation() > contact.nodes[node].generation();
}

// `missed` has the nodes that have gone since they were drained. They may be booting, unless the
// agent has only exited.
void judge_by_reports(const Contact& contact, const move::HoldOrder& hold,
                      std::span<const NodeId> nodes, Completions& missed, Instant limit,
                      Completions& completions) {
  const Result<move::ClusterView> view = fetch_cluster_view(contact, limit);
  if (!view && (view.error().message == move::job_is_ending || is_over(contact, limit))) return;
  std::vector<NodeId> absent;
  for (const NodeId node : nodes) {
    std::string& failure = completions.at(node)->failure;
    if (!view) {
      failure =
          "it was drained, but the job does not confirm that it still is: " + view.error().message;
    } else if (view->nodes[node].report.cordon != protocol::Cordon::drained) {
      if (!was_given_back(contact, node)) failure = move::was_reopened;
    } else if (const auto call = missed.find(node); call != missed.end()) {
      if (view->nodes[node].report.quitting && net::is_refusal(call->second.error())) continue;
      absent.push_back(node);
    }
  }
  for (const auto& [node, error] : keep_absent_nodes_closed(contact, absent, hold, limit, missed))
    completions.at(node)->failure = error.message;
}

}  // namespace

std::map<NodeId, std::string> give_verdicts(const Contact& contact, const move::HoldOrder& hold,
                                            const move::VerdictOrder& order,
                                            std::vector<NodeId> silent, Instant limit,
                                            Completions& completions) {
  // The drain may have used up the time.
  const auto soon = [limit] {
    return std::max(limit, Clock::now() + timeouts::abort_after_timeout / 2);
  };
  std::vector<NodeId> drained;
  for (const auto& [node, completion] : completions) {
    if (completion && completion->failure.empty() && std::ranges::count(silent, node) == 0)
      drained.push_back(node);
  }
  std::map<NodeId, std::string> duties;
  Completions missed;
  for (const auto& [node, verdict] : dispatch(contact, to_each(drained, order), soon())) {
    if (!verdict) silent.push_back(missed.emplace(node, verdict).first->first);
    if (!verdict || verdict->failure == move::job_is_ending) continue;
    completions.at(node)->failure = verdict->failure;
    duties[node] = verdict->duty_of_host;
  }
  if (order.holder && !silent.empty())
    judge_by_reports(contact, hold, silent, missed, soon(), completions);
  return duties;
}

}  // namespace ferry::cli
