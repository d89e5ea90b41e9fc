// ferry recover: finishes bringing the local files of jobs back, after their end was cut short.
#include <algorithm>
#include <filesystem>
#include <numeric>

#include "agent/home/record.h"
#include "base/hostlist.h"
#include "base/random.h"
#include "cli/home/gathering.h"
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
    record.holders.push_back(record.nodes.size());
    record.nodes.push_back({.name = host.name, .address = host.address, .user = host.user});
    if (host.address.port == 0) record.nodes.back().address.port = default_agent_port;
  }
  return record;
}

bool still_runs(JobId job) {
  return std::ranges::any_of(agent::read_contacts(), [&](const Contact& contact) {
    if (contact.credentials.job != job) return false;
    net::Loop loop;
    return await<Reached>(loop, [&](auto done) { return reach_any_agent(loop, contact, done); })
        .has_value();
  });
}

// One for each job. `all_well` becomes false if a job must be left out.
std::vector<Record> find_records(const std::string& job, bool& all_well) {
  std::map<JobId, Record> jobs;
  for (const Result<Record>& record : agent::home::read_records()) {
    all_well &= record.has_value();
    if (!record) say("{}", record.error().message);
    if (!record ||
        !(job.empty() || job == record->name || job == agent::format_job_id(record->job)))
      continue;
    const auto [known, is_new] = jobs.emplace(record->job, *record);
    if (is_new) continue;
    protocol::ledger::take_later_machines(record->nodes, known->second.nodes);
    std::ranges::copy(record->holders, std::back_inserter(known->second.holders));
    std::ranges::copy(record->directories, std::back_inserter(known->second.directories));
  }
  std::vector<Record> ended;
  for (auto& [id, record] : jobs) {
    if (!still_runs(id)) {
      ended.push_back(std::move(record));
      continue;
    }
    say("job {0} has not ended, or waits for `ferry attach --job {0}`; its files stay",
        record.name);
    all_well &= job.empty();
  }
  return ended;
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

// The job's key is not kept, so the agents serve this command as they would a new job.
Result<CallSetting> plan_calls(const Options& options, const Record& record) {
  CallSetting setting{{.id = random_number(), .nodes = record.nodes, .agents = record.agents}};
  AgentOptions& agents = setting.spec.agents;
  if (!options.launch.key_file.empty()) agents.key_file = options.launch.key_file;
  if (!options.launch.ssh.empty()) agents.ssh = options.launch.ssh;
  if (options.launch.launcher == "ssh") agents.launcher = Launcher::ssh;
  if (agents.launcher == Launcher::slurm) use_present_allocation(setting);
  setting.has_agents = agents.launcher == Launcher::none;
  const net::Key root =
      setting.has_agents ? FERRY_TRY(agent::load_root_key(agents.key_file)) : net::Key::random();
  setting.credentials = {setting.spec.id, root.for_job(setting.spec.id)};
  setting.permit = root.permit_for(setting.spec.id);
  std::set directories(record.directories.begin(), record.directories.end());
  for (const std::string& path : options.directories)
    directories.insert(std::filesystem::absolute(path));
  setting.directories.assign(directories.begin(), directories.end());
  for (const std::string& list : options.gone) {
    for (std::string& name : FERRY_TRY(expand_hostlist(list))) setting.gone.insert(std::move(name));
  }
  return setting;
}

// All nodes are asked, since a store may have moved after the last record. Only a node that is
// known to have one must answer.
Result<Verdict> recover(const Options& options, const Record& record) {
  const CallSetting setting = FERRY_TRY(plan_calls(options, record));
  std::vector<NodeId> nodes(record.nodes.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  const std::optional<JobId> job = record.job != 0 ? std::optional(record.job) : std::nullopt;
  net::Loop loop;
  Gathering::Reports reports = FERRY_TRY(await<Gathering::Reports>(loop, [&](auto done) {
    return std::make_shared<Gathering>(loop, setting, job, nodes, done);
  }));
  for (const NodeId node : nodes) {
    const bool must_answer = std::ranges::count(record.holders, node) > 0 &&
                             !setting.gone.contains(record.nodes[node].name);
    if (!must_answer) reports[node].failure.reset();
  }
  return judge(reports, Detail::all);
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
    const Verdict verdict = FERRY_TRY(recover(options, record));
    for (const std::string& line : verdict.lines) say("{}", line);
    if (verdict.lines.empty())
      say("no node holds files of {}", record.job != 0 ? "job " + record.name : "an ended job");
    if (verdict.is_complete && record.job != 0)
      FERRY_TRY(agent::home::close_records(record.job, verdict));
    if (!verdict.is_complete) say("if a node will never be back, say so with --gone NODE");
    all_well &= verdict.is_good();
  }
  return all_well ? 0 : exit_failure;
}

}  // namespace

Action declare_recover(Syntax& syntax) {
  const auto options = std::make_shared<Options>();
  RunOptions& launch = options->launch;
  syntax.option("--job", "NAME", options->job, "Only this job (default all that have ended)");
  syntax.option("--gone", "NODE,...", options->gone,
                "These nodes will not be back; their files get their names where they are");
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
