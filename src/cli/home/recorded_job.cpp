#include "cli/home/recorded_job.h"

#include <algorithm>
#include <filesystem>

#include "agent/home/launch_note.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "agent/root_key.h"
#include "base/random.h"
#include "cli/launch/plan.h"
#include "cli/other_release.h"
#include "cli/reach.h"
#include "protocol/ledger/entries.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"

namespace ferry::cli {
namespace {

using agent::home::Record;

// The job's own allocation is probably over.
void use_present_allocation(CallSetting& setting) {
  AgentOptions& agents = setting.spec.agents;
  if (scheduler::in_allocation()) agents.allocation = scheduler::own_allocation();
  agents.step_name = step_name_of(setting.spec.id);
  agents.munge_socket =
      scheduler::ask(scheduler::settings()).value_or(scheduler::Settings()).munge_socket;
  setting.unstarted = nodes_outside_allocation(setting.spec);
}

// A key may come through a pipe, which can be read only once.
Result<net::Key> find_root_key(const Record& record, const RunOptions& given) {
  if (!given.key_file.empty()) {
    static const Result<net::Key> key = agent::read_root_key(given.key_file);
    return key;
  }
  const std::string& file = record.agents.key_file;
  if (std::error_code ignored; file.empty() || std::filesystem::is_regular_file(file, ignored))
    return agent::read_root_key(file);
  return fail("the job's key came from {}, which is no file now; give --key as at the launch",
              file);
}

// They have the locks of their stores, and take no other key.
Result<> use_agents_of(JobId job, CallSetting& setting) {
  for (const Contact& contact : agent::read_contacts()) {
    if (contact.credentials.job != job) continue;
    if (is_of_other_release(contact))
      return fail("another release of ferry still serves it; run `ferry attach --job {}` first",
                  agent::format_job_id(job));
    setting.credentials = FERRY_TRY(with_key(contact)).credentials;
    setting.has_agents = true;
  }
  return {};
}

}  // namespace

// The job's key is not kept, so the agents serve this command as they would a new job.
Result<CallSetting> plan_calls(const RecordedJob& job, const RunOptions& given,
                               protocol::home::Gather question) {
  const Record& record = job.record;
  CallSetting setting{{.id = random_number(), .nodes = record.nodes, .agents = record.agents}};
  AgentOptions& agents = setting.spec.agents;
  if (!given.ssh.empty()) agents.ssh = given.ssh;
  if (given.launcher == "ssh") agents.launcher = Launcher::ssh;
  if (job.is_served) setting.outside = nodes_outside_allocation(setting.spec);
  if (agents.launcher == Launcher::slurm) use_present_allocation(setting);
  setting.has_agents = agents.launcher == Launcher::none;
  const net::Key root =
      setting.has_agents ? FERRY_TRY(find_root_key(record, given)) : net::Key::random();
  setting.credentials = {setting.spec.id, root.for_job(setting.spec.id)};
  setting.permit = root.permit_for(setting.spec.id);
  setting.question = std::move(question);
  setting.question.health_check = {record.health_command, record.working_directory, record.name};
  setting.question.precedes_launcher = job.is_served;
  if (job.is_served && !setting.has_agents) FERRY_TRY(use_agents_of(record.job, setting));
  return setting;
}

std::vector<Result<RecordedJob>> read_recorded_jobs() {
  std::vector<Result<RecordedJob>> jobs;
  for (const Result<Record>& record : agent::home::read_records())
    jobs.push_back(record.map([](const Record& read) { return RecordedJob{read}; }));
  for (const agent::home::LaunchNote& note : agent::home::read_launch_notes()) {
    auto known = std::ranges::find_if(
        jobs, [&](const auto& job) { return job && job->record.job == note.record.job; });
    if (known == jobs.end()) known = jobs.insert(known, RecordedJob{note.record});
    protocol::ledger::take_later_machines(note.record.nodes, (*known)->record.nodes);
    (*known)->unheard = note.unheard_first_nodes;
  }
  return jobs;
}

void learn_machines(RecordedJob& job, const Gathering::Reports& reports) {
  bool has_learned = false;
  for (const protocol::home::HolderReport& report : reports)
    has_learned |= protocol::ledger::take_later_machines(report.machines, job.record.nodes);
  if (!has_learned) return;
  agent::home::update_launch_note(job.record.job, job.record.nodes);
  for (const agent::home::LaunchNote& note : agent::home::read_launch_notes()) {
    if (note.record.job == job.record.job) job.unheard = note.unheard_first_nodes;
  }
}

std::vector<NodeId> still_unheard(const RecordedJob& job, const Gathering::Reports& reports) {
  std::vector<NodeId> nodes = job.unheard.value_or(std::vector<NodeId>());
  std::erase_if(nodes, [&](NodeId node) { return reports.at(node).has_answered; });
  return nodes;
}

// A silent spare counts only if a log names it, since each first node logs its files' departure.
Result<> note_answers(const Record& record, const std::vector<NodeId>& unheard,
                      const agent::home::StoreTable& stores) {
  if (!stores.open().empty())
    FERRY_TRY(agent::home::write_record(record, agent::home::command_writer));
  std::vector<NodeId> others;
  for (NodeId node = 0; node < record.nodes.size(); ++node) {
    if (std::ranges::count(unheard, node) == 0) others.push_back(node);
  }
  agent::home::strike_from_launch_note(record.job, others);
  return {};
}

}  // namespace ferry::cli
