#include "cli/drain/verdict.h"

#include <algorithm>

#include "base/timeouts/commands.h"
#include "cli/drain/absent_node.h"
#include "net/callee_state.h"

namespace ferry::cli {
namespace {

// Only a drained node loses its place.
bool has_left_job(const Contact& listed, std::span<const protocol::NodeSpec> now, NodeId node) {
  return now[node].generation() > listed.nodes[node].generation();
}

Contact as_on_file(Contact contact) {
  contact.learn_from_file();
  return contact;
}

// `missed` has the nodes that have gone since they were drained. They may be booting, unless the
// agent has only exited.
void judge_by_reports(const Contact& contact, const move::HoldOrder& hold,
                      std::vector<NodeId> nodes, Completions& missed, Instant limit,
                      Completions& completions) {
  const Contact later = as_on_file(contact);
  std::erase_if(nodes, std::bind_front(has_left_job, contact, later.nodes));
  if (nodes.empty()) return;
  const Result<move::ClusterView> view = fetch_cluster_view(later, limit);
  if (!view && (view.error().message == move::job_is_ending || is_over(later, limit))) return;
  if (std::ranges::any_of(later.nodes, &protocol::NodeSpec::is_vacant)) {
    if (const Result<protocol::JobSpec> spec = fetch_spec(later, limit))
      std::erase_if(nodes, std::bind_front(has_left_job, contact, spec->nodes));
  }
  std::vector<NodeId> absent;
  for (const NodeId node : nodes) {
    std::string& failure = completions.at(node)->failure;
    if (!view) {
      failure =
          "it was drained, but the job does not confirm that it still is: " + view.error().message;
    } else if (view->nodes[node].report.cordon != protocol::Cordon::drained) {
      failure = move::was_reopened;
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
  std::erase_if(drained, std::bind_front(has_left_job, contact, as_on_file(contact).nodes));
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
