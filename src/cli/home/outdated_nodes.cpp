#include "cli/home/outdated_nodes.h"

#include <algorithm>

#include "agent/home/returns_directory.h"
#include "cli/reach.h"
#include "image/local/in_time.h"
#include "protocol/home/store_life.h"

namespace ferry::cli {
namespace {

using agent::home::Record;
using namespace protocol::home;

struct JobOnRecord {
  Record record;
  StoreTable stores;
};

Result<std::vector<JobOnRecord>> read_jobs() {
  std::vector<JobOnRecord> jobs;
  for (const Result<Record>& record : agent::home::read_records()) {
    if (record)
      jobs.push_back({*record, agent::home::read_stores(record->job).value_or(StoreTable())});
  }
  return jobs;
}

// A record of ferry 0.2 names no first nodes, so any node but the holder may be one.
bool waits_for(const StoreEntry& store, const Record& record, NodeId node) {
  if (store.first_node.empty()) return record.nodes[node].name != store.holder;
  return protocol::find_node_or_successor(record.nodes, store.first_node) == node;
}

Result<> check_against(const JobOnRecord& job, const std::set<std::string>& first_nodes) {
  const Record& record = job.record;
  for (const StoreEntry& store : job.stores.owed()) {
    if (!outdates_first_node(store)) continue;
    for (NodeId node = 0; node < record.nodes.size(); ++node) {
      if (!first_nodes.contains(record.nodes[node].name) || !waits_for(store, record, node))
        continue;
      return fail(
          "the local files of {0} may be outdated, since job {1} has left its copy of them on {2}; "
          "`ferry recover --job {3}` brings them up to date, also on an empty disk. If that copy "
          "is "
          "lost, add --gone {2}",
          record.nodes[node].name, record.name, store.holder, agent::format_job_id(record.job));
    }
  }
  return {};
}

}  // namespace

bool still_runs(JobId job) {
  return std::ranges::any_of(agent::read_contacts(), [&](const Contact& contact) {
    if (contact.credentials.job != job) return false;
    net::Loop loop;
    return await<Reached>(loop, [&](auto done) { return reach_any_agent(loop, contact, done); })
        .has_value();
  });
}

bool has_stranded_store(const StoreTable& stores) {
  return std::ranges::any_of(
      stores.owed(), [](const StoreEntry& store) { return store.stage >= StoreStage::stranded; });
}

// A file server that hangs must not cost the job.
Result<> check_up_to_date(const protocol::JobSpec& spec) {
  const auto jobs = image::local::in_time([] { return read_jobs(); });
  if (!jobs || jobs->empty()) return {};
  std::set<std::string> first_nodes;
  for (const NodeId node : spec.first_nodes) first_nodes.insert(spec.nodes[node].name);
  for (const JobOnRecord& job : *jobs) {
    Result<> checked = check_against(job, first_nodes);
    if (!checked && (has_stranded_store(job.stores) || !still_runs(job.record.job))) return checked;
  }
  return {};
}

}  // namespace ferry::cli
