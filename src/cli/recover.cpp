// ferry recover: finishes bringing the local files of jobs back, after their end was cut short.
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "agent/home/conflict_note.h"
#include "agent/home/returns_directory.h"
#include "agent/home/store_log.h"
#include "base/hostlist.h"
#include "cli/home/catching_up.h"
#include "cli/home/gone_machines.h"
#include "cli/home/outdated_nodes.h"
#include "cli/home/recorded_job.h"
#include "cli/launch/drained_nodes.h"
#include "cli/launch/places.h"
#include "cli/launch/plan.h"
#include "cli/reach.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

using agent::home::Record;
using namespace protocol::home;

struct RecoverArguments {
  std::string job;
  RunOptions launch{.parts = {PartOptions{}}};
  std::vector<std::string> gone;
  std::vector<std::string> directories;
  bool drops_copies = false;

  bool names_nodes() const {
    return !launch.parts[0].host_lists.empty() || !launch.parts[0].host_file.empty();
  }
};

// Its id is 0, which stands for all jobs.
Result<Record> record_from_options(const RecoverArguments& options) {
  if (!options.job.empty()) return fail("--host and --hostfile find all jobs; drop --job");
  const Nodes nodes = FERRY_TRY(find_nodes_of_job(options.launch, {}));
  Record record{.agents = FERRY_TRY(describe_agents(options.launch, nodes.launcher, 0))};
  // A job in a container has its stores in the directories that it binds, such as this one.
  if (std::error_code unknown; !std::filesystem::current_path(unknown).empty())
    record.directories.push_back(std::filesystem::current_path(unknown));
  for (const Host& host : nodes.hosts) {
    record.nodes.push_back({.name = host.name, .address = host.address, .user = host.user});
    if (host.address.port == 0) record.nodes.back().address.port = default_agent_port;
  }
  return record;
}

// Whether the job's files are this command's business. `all_well` becomes false if they should be.
bool is_due(RecordedJob& job, bool is_named, bool& all_well) {
  const Result<StoreTable> stores = agent::home::read_stores(job.record.job);
  const JobState state = state_of_job(job.record.job, stores.value_or(StoreTable()));
  const bool may_owe = job.unheard || !stores || !stores->owed().empty();
  job.is_served = state != JobState::over;
  if (state == JobState::over || (state == JobState::ending && may_owe)) return true;
  if (state == JobState::in_doubt && may_owe) {
    say("{}", describe_doubt(job.record));
  } else {
    say("job {0} has not ended, or waits for `ferry attach --job {0}`; its files stay",
        job.record.name);
  }
  all_well &= !is_named &&
              (state == JobState::running ? stores.map(has_stranded_store) == false : !may_owe);
  return false;
}

std::vector<RecordedJob> find_jobs(const std::string& name, bool& all_well) {
  std::vector<RecordedJob> ended;
  for (Result<RecordedJob>& job : read_recorded_jobs()) {
    all_well &= job.has_value();
    if (!job) say("{}", job.error().message);
    if (job &&
        (name.empty() || name == job->record.name ||
         name == agent::format_job_id(job->record.job)) &&
        is_due(*job, !name.empty(), all_well))
      ended.push_back(*job);
  }
  return ended;
}

std::vector<JobId> running_jobs() {
  std::vector<JobId> jobs;
  for (const Contact& contact : agent::read_contacts()) {
    if (state_of_job(contact.credentials.job) != JobState::over)
      jobs.push_back(contact.credentials.job);
  }
  return jobs;
}

Result<Gather> plan_question(const RecoverArguments& options, const Record& record) {
  Gather question{.drops_copies = options.drops_copies};
  if (record.job != 0) question.job = record.job;
  if (record.job == 0) question.running_jobs = running_jobs();
  const std::string records = agent::home::records_directory();
  if (record.job != 0 && access(records.c_str(), W_OK) != 0)
    question.record_trouble =
        fail_errno("their return cannot be noted in {}", records).value().message;
  std::set directories(record.directories.begin(), record.directories.end());
  for (const std::string& path : options.directories)
    directories.insert(std::filesystem::absolute(path));
  question.directories.assign(directories.begin(), directories.end());
  for (const std::string& list : options.gone)
    std::ranges::move(FERRY_TRY(expand_hostlist(list)), std::back_inserter(question.gone_nodes));
  return question;
}

// A store names the machine that its files have left, and the user its successor. What that
// machine itself may still hold is not given up.
void add_predecessors_of_gone(const Record& record, const StoreEntries& open, Gather& question) {
  for (const protocol::NodeSpec& node : record.nodes) {
    if (!question.is_gone(node.name)) continue;
    for (const protocol::FormerMachine& machine : node.former) {
      const auto has_had_place = [&](const protocol::NodeSpec& other) {
        return protocol::find_node_or_successor(std::span(&other, 1), machine.name).has_value();
      };
      if (std::ranges::count_if(record.nodes, has_had_place) == 1 &&
          std::ranges::count(open, machine.name, &StoreEntry::holder) == 0)
        question.gone_nodes.push_back(machine.name);
    }
  }
}

// With --host, the stores of other nodes and of running jobs are none of this command's business.
StoreTable in_scope(const StoreTable& stores, const Gather& question,
                    const std::set<std::string>& named) {
  StoreEntries entries = stores.all();
  std::erase_if(entries, [&](const StoreEntry& entry) {
    return !question.covers(entry.job) || (!question.job && !named.contains(entry.holder));
  });
  StoreTable table;
  table.merge(entries);
  return table;
}

Result<> update_records(const Record& record, const StoreEntries& learned) {
  std::set<JobId> jobs{record.job};
  for (const StoreEntry& entry : learned) jobs.insert(entry.job);
  jobs.erase(0);
  for (const JobId job : jobs) FERRY_TRY(agent::home::update_records(job, learned));
  return {};
}

void name_heirs(const Record& record, CallSetting& setting) {
  if (record.job == 0) return;
  protocol::JobSpec spec{.nodes = record.nodes};
  spec.agents = record.agents;
  spec.first_nodes =
      record.agents.launcher == Launcher::slurm ? nodes_with_own_place(spec) : record.first_nodes;
  for (const NodeId node : record.first_nodes)
    setting.question.own_places.push_back(record.nodes[node].name);
  name_possible_heirs(spec, setting.unstarted, setting.question);
}

// Returns whether no first node is left of which nothing is known. One outside this allocation is
// asked by the next launch on it.
Result<bool> account_for_first_nodes(const RecordedJob& job, const CallSetting& setting,
                                     const Gathering::Reports& reports, const StoreTable& stores) {
  if (!job.unheard) return true;
  std::vector<NodeId> unheard = still_unheard(job, reports);
  std::erase_if(unheard,
                [&](NodeId node) { return setting.question.is_gone(reports[node].holder); });
  FERRY_TRY(note_answers(job.record, unheard, stores));
  std::erase_if(unheard,
                [&](NodeId node) { return setting.unstarted.contains(reports[node].holder); });
  for (const NodeId node : unheard) {
    say("{0} has not said whether the local files of job {1} have left it; try again when it "
        "answers, or give --gone {0}",
        reports[node].holder, job.record.name);
  }
  return unheard.empty();
}

// All nodes are asked, since they may not share this host's records. Returns whether all is well.
Result<bool> recover(const RecoverArguments& options, RecordedJob job) {
  const Record& record = job.record;
  const Gather question = FERRY_TRY(plan_question(options, record));
  CallSetting setting = FERRY_TRY(plan_calls(job, options.launch, question));
  std::set<std::string> named;
  for (const protocol::NodeSpec& node : record.nodes) {
    if (options.names_nodes()) named.insert(node.name);
  }
  StoreTable stores = in_scope(FERRY_TRY(agent::home::read_stores(question.job)), question, named);
  add_predecessors_of_gone(record, stores.open(), setting.question);
  name_heirs(record, setting);
  const auto visits = visit_nodes_outside(record.agents.allocation, stores, setting);
  const Gathering::Reports reports = FERRY_TRY(gather_from_all(setting, stores, named));
  learn_machines(job, reports);
  stores = in_scope(stores, question, named);
  const Verdict verdict = judge(reports, stores, Detail::all);
  for (const std::string& line : verdict.lines) say("{}", line);
  if (verdict.lines.empty())
    say("no node holds files of {}", record.job != 0 ? "job " + record.name : "an ended job");
  if (!verdict.is_complete) say("if a node will never be back, say so with --gone NODE");
  if (record.job != 0) note_homecoming(record.agents, verdict, setting.question.heirs);
  if (verdict.is_complete) note_gone_hosts(record.agents, record.job, setting.question.gone_nodes);
  FERRY_TRY(note_outdated_machines(record, stores.all()));
  // The logs stay for the launcher, since the reports that it gets are older than these receipts.
  FERRY_TRY(job.is_served ? agent::home::append_store_log(record.job, agent::home::command_writer,
                                                          stores.all())
                          : update_records(record, stores.all()));
  const bool has_contested_heir = std::ranges::any_of(verdict.contested, [&](const auto& node) {
    return setting.question.is_heir(verdict.heirs.at(node));
  });
  return FERRY_TRY(account_for_first_nodes(job, setting, reports, stores)) && verdict.is_good() &&
         !has_contested_heir;
}

// Their holders may be off. The agents that still serve a job tell for themselves. Returns whether
// there are none.
bool say_noted_conflicts(const RecoverArguments& options, const std::vector<RecordedJob>& jobs) {
  std::vector<Outcome> noted = agent::home::read_conflict_notes();
  std::erase_if(noted, [&](const Outcome& outcome) {
    const auto job = std::ranges::find(jobs, outcome.job,
                                       [](const RecordedJob& each) { return each.record.job; });
    if (job != jobs.end()) return job->is_served;
    return !options.job.empty() && options.job != agent::format_job_id(outcome.job);
  });
  for (const std::string& line : judge({{.outcomes = noted}}, {}, Detail::surprises).lines)
    say("{}", line);
  for (const Outcome& outcome : noted) agent::home::remove_conflict_notes(outcome.job);
  return noted.empty();
}

Result<int> run(const RecoverArguments& options) {
  bool all_well = true;
  std::vector<RecordedJob> jobs;
  if (options.names_nodes()) {
    const Result<Record> record = record_from_options(options);
    if (!record) return give_up(exit_bad_usage, record.error());
    jobs.push_back({*record});
  } else {
    jobs = find_jobs(options.job, all_well);
    all_well &= say_noted_conflicts(options, jobs);
  }
  if (jobs.empty()) {
    say("{} has no record of an ended job with files away; to search nodes, name them with --host",
        agent::ferry_home());
  }
  for (const RecordedJob& job : jobs) {
    const Record& record = job.record;
    const Result<bool> recovered = recover(options, job);
    if (!recovered)
      say("{}{}", record.job != 0 ? "job " + record.name + ": " : "", recovered.error().message);
    all_well &= recovered.value_or(false);
  }
  if (all_well && scheduler::in_allocation()) {
    for (const std::string& list : options.gone)
      note_given_up(scheduler::own_allocation(), FERRY_TRY(expand_hostlist(list)));
  }
  return all_well ? 0 : exit_failure;
}

}  // namespace

Action declare_recover(Syntax& syntax) {
  const auto options = std::make_shared<RecoverArguments>();
  RunOptions& launch = options->launch;
  syntax.option("--job", "NAME", options->job, "Only this job (default all that have ended)");
  syntax.option(
      "--gone", "NODE,...", options->gone,
      "These nodes will not be back; their files get their names where they are, and copies "
      "that they have lost are given up");
  syntax.flag("--drop-copies", options->drops_copies,
              "Remove the copies that were kept although their files are at home");
  syntax.option("--host", "LIST", launch.parts[0].host_lists,
                "Search these nodes, named as at the launch, and need no record of the job");
  syntax.option("--hostfile", "FILE", launch.parts[0].host_file, "As --host, from a file");
  syntax.choice("--launcher", {"ssh", "slurm", "none"}, launch.launcher,
                "With --host: how agents start. ssh also replaces a job's own way");
  syntax.option("--agent-prefix", "COMMAND", launch.agent_prefix,
                "With --host: start each agent under this command");
  syntax.option("--local-dir", "DIR", options->directories,
                "With --host: search this directory too, besides the present one");
  syntax.option("--ssh", "COMMAND", launch.ssh, "The ssh to use (default the job's)");
  syntax.option("--key", "FILE", launch.key_file,
                "The key of agents that already run (default the job's)");
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
