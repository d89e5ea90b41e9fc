#include "cli/launch/slurm_allocation.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/launch/shell_words.h"
#include "cli/slurm/munge.h"
#include "cli/slurm/query.h"
#include "protocol/release.h"

namespace ferry::cli::slurm {
namespace {

// JOB_ID:NODELIST. The id is there because a job that a script submits inherits the variable.
constexpr const char* gone_variable = "FERRY_GONE_NODES";

// Slurm writes a size as in 250M or 1.50G.
std::uint64_t mebibytes_in(std::string_view size) {
  const std::size_t unit = size.empty() ? size.npos : std::string_view("MGT").find(size.back());
  if (unit == size.npos) return 0;
  const double count = std::strtod(std::string(size).c_str(), nullptr);
  return static_cast<std::uint64_t>(std::ldexp(count, 10 * static_cast<int>(unit)));
}

// Threads that the job does not use count among its CPUs, but bring no memory. The details show
// that, as in "CPU_IDs=0-3,8 Mem=500".
std::uint64_t mebibytes_per_cpu(std::string_view job, std::uint64_t asked) {
  const auto lists = values_in(job, "CPU_IDs");
  const auto sizes = values_in(job, "Mem");
  for (std::size_t index = 0; index < std::min(lists.size(), sizes.size()); ++index) {
    const auto cpus = expand_hostlist(fmt::format("cpu[{}]", lists[index]));
    const auto size = parse_number<std::uint64_t>(sizes[index]).value_or(0);
    if (cpus && !cpus->empty() && size >= cpus->size())
      asked = std::min(asked, size / cpus->size());
  }
  return asked;
}

// Agents take the job's limit from Slurm's variables. salloc sets none for a site's default, and a
// shell outside the allocation has none.
std::vector<std::string> memory_variables(const std::string& allocation) {
  if (!variable("SLURM_MEM_PER_NODE").empty() && variable("SLURM_JOB_ID") == allocation) return {};
  const std::string job = query({"scontrol", "show", "job", job_argument(allocation), "--details"});
  if (const auto sizes = values_in(job, "MinMemoryNode"); !sizes.empty())
    return {fmt::format("FERRY_SLURM_MEM_PER_NODE={}", mebibytes_in(sizes.front()))};
  const auto sizes = values_in(job, "MinMemoryCPU");
  if (sizes.empty()) return {};
  // One limit for all nodes is exact, whatever the site counts as a CPU.
  if (const auto limits = values_in(job, "Mem");
      !limits.empty() && std::ranges::count(limits, limits.front()) == std::ssize(limits))
    return {fmt::format("FERRY_SLURM_MEM_PER_NODE={}", limits.front())};
  return {fmt::format("FERRY_SLURM_MEM_PER_CPU={}",
                      mebibytes_per_cpu(job, mebibytes_in(sizes.front())))};
}

// Nothing if the variable is missing, or stale because the allocation has shrunk.
std::vector<std::uint32_t> count_for_each_node(const char* name, std::size_t node_count) {
  auto counts = expand_counts(variable(name));
  return counts && counts->size() == node_count ? *counts : std::vector<std::uint32_t>();
}

std::vector<std::uint32_t> counts_of_kept(const char* name, std::span<const std::string> listed,
                                          const std::set<std::string>& kept) {
  const std::vector<std::uint32_t> all = count_for_each_node(name, listed.size());
  std::vector<std::uint32_t> counts;
  for (std::size_t node = 0; node < all.size(); ++node) {
    if (kept.contains(listed[node])) counts.push_back(all[node]);
  }
  return counts;
}

// A container may have no way to MUNGE. So a first ferry asks for the key outside it, and then
// becomes the agent's command.
net::Key share_secret(std::vector<std::string>& agent, const std::string& munge_socket) {
  const net::Key secret = net::Key::random();
  const Result<std::string> credential = munge(secret, munge_socket);
  if (!credential) {
    say("the agents cannot prove their requests for the key: {}", credential.error().message);
    return {};
  }
  std::string command;
  for (const std::string& word : agent)
    command += quoted_for_shell(word == "--ask-key" ? "--key=-" : word) + " ";
  agent = {own_executable(), "agent",     "--one-job", "--ask-key",
           "--munged",       *credential, "--then",    command};
  agent.push_back("--release=" + protocol::release_name());
  if (!munge_socket.empty()) agent.push_back("--munge-socket=" + munge_socket);
  return secret;
}

}  // namespace

Result<std::vector<std::uint32_t>> expand_counts(std::string_view text) {
  std::vector<std::uint32_t> counts;
  for (const std::string_view run : split(text, ",")) {
    const std::vector<std::string_view> numbers = split(run, "(x)");
    const auto count = parse_number<std::uint32_t>(numbers.empty() ? "" : numbers[0]);
    const auto repeats = parse_number<std::uint32_t>(numbers.size() > 1 ? numbers[1] : "1");
    if (!count || !repeats || counts.size() + *repeats > hostlist_entries_max) {
      return fail("expected counts such as 72(x2),36, found '{}'", text);
    }
    counts.insert(counts.end(), *repeats, *count);
  }
  return counts;
}

std::string compress_counts(std::span<const std::uint32_t> counts) {
  std::string text;
  for (auto run = counts.begin(); run != counts.end();) {
    const auto end = std::find_if(run, counts.end(), [&](auto count) { return count != *run; });
    text += fmt::format("{}{}", text.empty() ? "" : ",", *run);
    if (end - run > 1) text += fmt::format("(x{})", end - run);
    run = end;
  }
  return text;
}

Result<std::vector<Host>> allocated_hosts(Ports ports,
                                          std::optional<std::uint32_t> step_cpus_per_task) {
  auto hosts = parse_host_list(variable("SLURM_JOB_NODELIST"), ports);
  if (!hosts) return fail("bad SLURM_JOB_NODELIST: {}", hosts.error().message);
  const auto tasks = count_for_each_node("SLURM_TASKS_PER_NODE", hosts->size());
  const auto cpus = count_for_each_node("SLURM_JOB_CPUS_PER_NODE", hosts->size());
  const auto cpus_per_task =
      std::max(parse_number<std::uint32_t>(variable("SLURM_CPUS_PER_TASK")).value_or(1), 1U);
  for (std::size_t node = 0; node < hosts->size(); ++node) {
    Host& host = (*hosts)[node];
    if (!tasks.empty()) host.usual_ranks = tasks[node];
    if (cpus.empty()) continue;
    host.slots = step_cpus_per_task
                     ? cpus[node] / *step_cpus_per_task
                     : std::max(cpus[node] / cpus_per_task, host.usual_ranks.value_or(1));
  }
  return hosts;
}

// A node's name in Slurm need not resolve, so its address is looked up. If sinfo does not answer,
// the name is used.
std::map<std::string, std::string> look_up_addresses(std::span<const std::string> names) {
  return parse_sinfo(query(sinfo_arguments(names, "%o")));
}

AgentCommand srun_command(std::span<Host> hosts, const AgentOptions& agents) {
  std::vector<std::string> names;
  for (const Host& host : hosts) names.push_back(host.name);
  const auto addresses = look_up_addresses(names);
  for (Host& host : hosts) {
    if (addresses.contains(host.name)) host.address.host = addresses.at(host.name);
  }
  AgentCommand command = step_command(names, agents, agent_arguments({"0.0.0.0"}, "", agents));
  command.nodes.resize(hosts.size());
  std::iota(command.nodes.begin(), command.nodes.end(), 0);
  return command;
}

AgentCommand step_command(std::span<const std::string> names, const AgentOptions& agents,
                          std::vector<std::string> agent) {
  const net::Key secret =
      agents.munge_socket ? share_secret(agent, *agents.munge_socket) : net::Key();
  std::vector<std::string> arguments = {"env"};
  // They describe the ranks. srun would take them for the agent, and confine it to one rank's CPUs
  // or take its streams away.
  for (const char* name :
       {"SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK", "SLURM_DISTRIBUTION",
        "SLURM_STDOUTMODE", "SLURM_STDERRMODE", "SLURM_LABELIO"}) {
    arguments.push_back(fmt::format("--unset={}", name));
  }
  std::ranges::move(memory_variables(agents.allocation), std::back_inserter(arguments));
  arguments.insert(
      arguments.end(),
      {"SLURM_JOB_ID=" + agents.allocation, "srun", "--job-name=" + agents.step_name,
       "--nodelist=" + compress_hostlist(names), fmt::format("--nodes={}", names.size()),
       fmt::format("--ntasks={}", names.size()), "--ntasks-per-node=1", "--cpu-bind=none",
       "--overlap", "--mpi=none", "--export=ALL", "--input=all", "--quiet",
       // The step must outlast any one of its nodes and agents.
       "--no-kill", "--kill-on-bad-exit=0", "--wait=0"});
  arguments.insert(arguments.end(), agents.step_options.begin(), agents.step_options.end());
  arguments.insert(arguments.end(), agent.begin(), agent.end());
  return {AgentCommand::Kind::supervisor, std::move(arguments), {}, secret};
}

std::map<std::string, std::string> find_current_variables() {
  const auto listed = expand_hostlist(variable("SLURM_JOB_NODELIST"));
  const auto current = parse_nodes(query(nodes_arguments(variable("SLURM_JOB_ID"))));
  std::vector<std::string> gone = gone_nodes();
  std::vector<std::string> kept;
  if (!listed) return {};
  for (const std::string& node : *listed) (current.contains(node) ? kept : gone).push_back(node);
  if (kept.empty() || kept.size() == listed->size()) return {};

  std::map<std::string, std::string> variables;
  variables[gone_variable] = variable("SLURM_JOB_ID") + ":" + compress_hostlist(gone);
  variables["SLURM_JOB_NODELIST"] = variables["SLURM_NODELIST"] = compress_hostlist(kept);
  variables["SLURM_JOB_NUM_NODES"] = variables["SLURM_NNODES"] = std::to_string(kept.size());
  const auto cpus = counts_of_kept("SLURM_JOB_CPUS_PER_NODE", *listed, current);
  if (!cpus.empty()) variables["SLURM_JOB_CPUS_PER_NODE"] = compress_counts(cpus);
  const auto tasks = counts_of_kept("SLURM_TASKS_PER_NODE", *listed, current);
  if (tasks.empty()) return variables;
  variables["SLURM_TASKS_PER_NODE"] = compress_counts(tasks);
  for (const char* name : {"SLURM_NTASKS", "SLURM_NPROCS"}) {
    if (!variable(name).empty())
      variables[name] = std::to_string(std::reduce(tasks.begin(), tasks.end()));
  }
  return variables;
}

std::vector<std::string> gone_nodes() {
  const std::string text = variable(gone_variable);
  const std::string prefix = variable("SLURM_JOB_ID") + ":";
  if (!text.starts_with(prefix)) return {};
  return expand_hostlist(text.substr(prefix.size())).value_or(std::vector<std::string>());
}

}  // namespace ferry::cli::slurm
