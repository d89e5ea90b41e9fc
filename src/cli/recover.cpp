// ferry recover: finishes bringing the local files of jobs back, after their end was cut short.
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "agent/home/returns_directory.h"
#include "agent/root_key.h"
#include "base/hostlist.h"
#include "base/random.h"
#include "cli/home/gathering.h"
#include "cli/home/outdated_nodes.h"
#include "cli/launch/places.h"
#include "cli/launch/plan.h"
#include "cli/reach.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"

namespace ferry::cli {
namespace {

using agent::home::Record;
using namespace protocol::home;

struct Options {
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
Result<Record> record_from_options(const Options& options) {
  if (!options.job.empty()) return fail("--host and --hostfile find all jobs; drop --job");
  const Nodes nodes = FERRY_TRY(find_nodes_of_job(options.launch, {}));
  Record record{.agents = FERRY_TRY(describe_agents(options.launch, nodes.launcher, 0))};
  for (const Host& host : nodes.hosts) {
    record.nodes.push_back({.name = host.name, .address = host.address, .user = host.user});
    if (host.address.port == 0) record.nodes.back().address.port = default_agent_port;
  }
  return record;
}

// One for each job. `all_well` becomes false if a job must be left out.
std::vector<Record> find_records(const std::string& job, bool& all_well) {
  std::vector<Record> ended;
  for (const Result<Record>& record : agent::home::read_records()) {
    all_well &= record.has_value();
    if (!record) say("{}", record.error().message);
    if (!record ||
        !(job.empty() || job == record->name || job == agent::format_job_id(record->job)))
      continue;
    const Result<StoreTable> on_record = agent::home::read_stores(record->job);
    const JobState state = state_of_job(record->job, on_record.value_or(StoreTable()));
    if (state == JobState::over) {
      ended.push_back(*record);
      continue;
    }
    if (state == JobState::in_doubt) {
      say("{}", describe_doubt(*record));
    } else {
      say("job {0} has not ended, or waits for `ferry attach --job {0}`; its files stay",
          record->name);
    }
    const auto is_due = [state](const StoreTable& stores) {
      return state != JobState::running ? !stores.owed().empty() : has_stranded_store(stores);
    };
    all_well &= job.empty() && on_record.map(is_due) == false;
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

Result<Gather> plan_question(const Options& options, const Record& record) {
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
Result<net::Key> find_root_key(const Options& options, const Record& record) {
  if (!options.launch.key_file.empty()) {
    static const Result<net::Key> given = agent::read_root_key(options.launch.key_file);
    return given;
  }
  const std::string& file = record.agents.key_file;
  if (std::error_code ignored; file.empty() || std::filesystem::is_regular_file(file, ignored))
    return agent::read_root_key(file);
  return fail("the job's key came from {}, which is no file now; give --key as at the launch",
              file);
}

// The job's key is not kept, so the agents serve this command as they would a new job.
Result<CallSetting> plan_calls(const Options& options, const Record& record) {
  CallSetting setting{{.id = random_number(), .nodes = record.nodes, .agents = record.agents}};
  AgentOptions& agents = setting.spec.agents;
  if (!options.launch.ssh.empty()) agents.ssh = options.launch.ssh;
  if (options.launch.launcher == "ssh") agents.launcher = Launcher::ssh;
  if (agents.launcher == Launcher::slurm) use_present_allocation(setting);
  setting.has_agents = agents.launcher == Launcher::none;
  const net::Key root =
      setting.has_agents ? FERRY_TRY(find_root_key(options, record)) : net::Key::random();
  setting.credentials = {setting.spec.id, root.for_job(setting.spec.id)};
  setting.permit = root.permit_for(setting.spec.id);
  setting.question = FERRY_TRY(plan_question(options, record));
  return setting;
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

// A record does not list them. Spares come last, so these end at the first node that has only taken
// files.
std::vector<NodeId> infer_first_nodes(const Record& record, const StoreEntries& stores) {
  NodeId count = 0;
  std::set<std::string> holders;
  for (const StoreEntry& store : stores) {
    const auto home = protocol::find_node_or_successor(record.nodes, store.first_node);
    if (!home || store.first_node == store.holder) continue;
    count = std::max<NodeId>(count, *home + 1);
    holders.insert(store.holder);
  }
  while (count < record.nodes.size() && !holders.contains(record.nodes[count].name)) ++count;
  std::vector<NodeId> nodes(count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

// An allocation only shrinks, so a note with more nodes than this job had is of an earlier job.
Places find_places(const Record& record, const StoreEntries& stores) {
  if (record.agents.launcher != Launcher::slurm || record.job == 0) return {};
  Places noted = read_places(record.agents.allocation);
  if (noted.size() > 0 && noted.size() <= record.nodes.size()) return noted;
  protocol::JobSpec spec{.nodes = record.nodes};
  spec.first_nodes = infer_first_nodes(record, stores);
  return places_of(spec, {});
}

void note_heirs(const Record& record, const StoreEntries& stores, const Heirs& heirs) {
  Places places = find_places(record, stores);
  if (heirs.empty() || places.size() == 0) return;
  for (const auto& [node, heir] : heirs) places.heirs[node] = heir;
  note_places(record.agents.allocation, places);
}

// All nodes are asked, since they may not share this host's records. Returns whether all is well.
Result<bool> recover(const Options& options, const Record& record) {
  CallSetting setting = FERRY_TRY(plan_calls(options, record));
  std::vector<NodeId> nodes(record.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::set<std::string> named;
  for (const protocol::NodeSpec& node : record.nodes) {
    if (options.names_nodes()) named.insert(node.name);
  }
  const Gather& question = setting.question;
  StoreTable stores = in_scope(FERRY_TRY(agent::home::read_stores(question.job)), question, named);
  setting.question.heirs = find_places(record, stores.all()).spares;
  net::Loop loop;
  const Gathering::Reports reports = FERRY_TRY(await<Gathering::Reports>(loop, [&](auto done) {
    return std::make_shared<Gathering>(loop, setting, stores, nodes, named, done);
  }));
  stores = in_scope(stores, question, named);
  const Verdict verdict = judge(reports, stores, Detail::all);
  for (const std::string& line : verdict.lines) say("{}", line);
  if (verdict.lines.empty())
    say("no node holds files of {}", record.job != 0 ? "job " + record.name : "an ended job");
  if (!verdict.is_complete) say("if a node will never be back, say so with --gone NODE");
  note_heirs(record, stores.all(), verdict.heirs);
  FERRY_TRY(update_records(record, stores.all()));
  return verdict.is_good();
}

Result<int> run(const Options& options) {
  bool all_well = true;
  std::vector<Record> records;
  if (options.names_nodes()) {
    const Result<Record> record = record_from_options(options);
    if (!record) return give_up(exit_bad_usage, record.error());
    records = {*record};
  } else {
    records = find_records(options.job, all_well);
  }
  if (records.empty()) {
    say("{} has no record of an ended job with files away; to search nodes, name them with --host",
        agent::ferry_home());
  }
  for (const Record& record : records) {
    const Result<bool> recovered = recover(options, record);
    if (!recovered)
      say("{}{}", record.job != 0 ? "job " + record.name + ": " : "", recovered.error().message);
    all_well &= recovered.value_or(false);
  }
  return all_well ? 0 : exit_failure;
}

}  // namespace

Action declare_recover(Syntax& syntax) {
  const auto options = std::make_shared<Options>();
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
                "With --host: search this directory too, such as the job's working directory");
  syntax.option("--ssh", "COMMAND", launch.ssh, "The ssh to use (default the job's)");
  syntax.option("--key", "FILE", launch.key_file,
                "The key of agents that already run (default the job's)");
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
