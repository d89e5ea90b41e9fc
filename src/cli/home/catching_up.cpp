#include "cli/home/catching_up.h"

#include <algorithm>

#include "agent/contact.h"
#include "agent/home/returns_directory.h"
#include "base/installation.h"
#include "base/log.h"
#include "cli/child.h"
#include "cli/home/outdated_nodes.h"
#include "cli/home/recorded_job.h"
#include "scheduler/allocation.h"
#include "scheduler/queue.h"

namespace ferry::cli {
namespace {

using protocol::home::StoreEntry;

bool has_left_first_node_behind(const agent::home::Record& record, const protocol::JobSpec& spec) {
  if (agent::home::is_rerun(spec, record)) return false;
  std::set<std::string> first_nodes;
  for (const NodeId node : spec.first_nodes) first_nodes.insert(spec.nodes[node].name);
  const auto stores = agent::home::read_stores(record.job);
  return stores && std::ranges::any_of(stores->owed(), [&](const StoreEntry& store) {
           return store.stage == protocol::home::StoreStage::settled &&
                  first_nodes.contains(store.first_node);
         });
}

}  // namespace

Result<> catch_up_and_check(const protocol::JobSpec& spec) {
  Result<> checked = check_up_to_date(spec);
  if (checked) return checked;
  bool has_recovered = false;
  for (const Result<RecordedJob>& job : read_recorded_jobs()) {
    if (!job || !has_left_first_node_behind(job->record, spec)) continue;
    say("a node was off when job {} ended, and now gets that job's files", job->record.name);
    const std::vector<std::string> recover{own_executable(), "recover", "--job",
                                           agent::format_job_id(job->record.job)};
    if (run_to_its_end(recover, STDERR_FILENO) != 0) return checked;
    has_recovered = true;
  }
  return has_recovered ? check_up_to_date(spec) : checked;
}

std::vector<scheduler::Visit> visit_nodes_outside(const std::string& jobs_allocation,
                                                  const protocol::home::StoreTable& stores,
                                                  CallSetting& setting) {
  std::vector<scheduler::Visit> visits;
  if (setting.spec.agents.launcher != protocol::Launcher::slurm || setting.has_agents)
    return visits;
  const auto old_nodes = scheduler::ask(scheduler::nodes_of(jobs_allocation));
  if (!old_nodes || !old_nodes->empty()) return visits;
  std::set<std::string> nodes;
  for (const StoreEntry& store : stores.owed()) nodes.insert({store.first_node, store.holder});
  for (const std::string& node : nodes) {
    const bool is_at_hand = scheduler::in_allocation() && !setting.unstarted.contains(node);
    if (node.empty() || is_at_hand || setting.question.is_gone(node)) continue;
    Result<scheduler::Visit> visit = scheduler::Visit::begin(node);
    if (!visit) {
      say("Slurm does not give {0} now; try again, or in an allocation that has {0}: {1}", node,
          visit.error().message);
      continue;
    }
    setting.allocations[node] = visit->allocation();
    setting.unstarted.erase(node);
    visits.push_back(std::move(*visit));
  }
  return visits;
}

}  // namespace ferry::cli
