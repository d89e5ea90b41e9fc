#include <algorithm>
#include <set>

#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/shell_quoting.h"
#include "base/text.h"
#include "protocol/release.h"
#include "scheduler/members.h"
#include "scheduler/munge.h"
#include "scheduler/node_variables.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/slurm/resources.h"
#include "scheduler/steps.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

using slurm::mebibytes_in;
using slurm::values_in;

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

// Tells the agents the job's limit. Slurm's own variables will not do: salloc sets none for a
// site's default, a shell outside the allocation has none, and a job inherits those of the job that
// has submitted it.
std::vector<std::string> memory_variables(const std::string& allocation) {
  const auto answer = ask_for_launch(slurm::details_of(allocation));
  if (!answer) {
    if (variable("SLURM_JOB_ID") != allocation) return {};
    return {"FERRY_SLURM_MEM_PER_NODE=" + variable("SLURM_MEM_PER_NODE"),
            "FERRY_SLURM_MEM_PER_CPU=" + variable("SLURM_MEM_PER_CPU")};
  }
  const std::string& job = *answer;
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

// A step inherits the job's --gpus-per-task, so the agent would get the GPUs of one rank. With the
// job's --gpus, Slurm gives a step of one task for each node too few on the first. One number must
// do for all nodes. The details have a line such as "GRES=gpu:h200:4(IDX:0-3)" for each.
std::optional<std::string> option_for_all_gpus(const std::string& allocation) {
  const bool is_per_task = !variable("SLURM_GPUS_PER_TASK").empty();
  if (!is_per_task && variable("SLURM_GPUS").empty()) return std::nullopt;
  const std::string job = ask_for_launch(slurm::details_of(allocation)).value_or("");
  std::set<unsigned> counts;
  for (std::string_view gres : values_in(job, "GRES")) {
    gres = gres.substr(std::min(gres.find("gpu:"), gres.size()));
    gres = gres.substr(0, gres.find_first_of("(,"));
    counts.insert(parse_number<unsigned>(gres.substr(gres.rfind(':') + 1)).value_or(0));
  }
  if (is_per_task) counts.erase(0);
  if (counts.empty() || counts.contains(0) || (!is_per_task && counts.size() > 1))
    return std::nullopt;
  return fmt::format("--gpus-per-node={}", *counts.begin());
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

std::optional<std::size_t> component_of(const std::string& node,
                                        const protocol::AgentOptions& agents) {
  const auto has_node = [&](const auto& names) { return std::ranges::count(names, node) > 0; };
  const auto found = std::ranges::find_if(agents.components, has_node);
  if (found == agents.components.end()) return std::nullopt;
  return found - agents.components.begin();
}

StepCommand step_command(std::span<const std::string> names, const protocol::AgentOptions& agents,
                         std::vector<std::string> agent) {
  const net::Key secret =
      agents.munge_socket ? share_secret(agent, *agents.munge_socket) : net::Key();
  std::vector<std::string> arguments = {"env"};
  // They describe the ranks. srun would take them for the agent, and confine it to one rank's CPUs,
  // take its streams away, or refuse --ntasks-per-node.
  for (const char* name :
       {"SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK", "SLURM_DISTRIBUTION",
        "SLURM_STDOUTMODE", "SLURM_STDERRMODE", "SLURM_LABELIO", "SLURM_UNBUFFEREDIO",
        "SLURM_NTASKS_PER_GPU", "SLURM_NTASKS_PER_TRES", "SLURM_GPUS", "SLURM_GPUS_PER_TASK",
        "SLURM_GPU_BIND", "SLURM_TRES_BIND"}) {
    arguments.push_back(fmt::format("--unset={}", name));
  }
  // With these, the step would get the CPUs and the memory of one task.
  arguments.insert(arguments.end(), {"--unset=SLURM_EXACT", "--unset=SLURM_EXCLUSIVE"});
  // srun refuses two of these, or more than the job has. Without them the step gets all the job's
  // memory.
  arguments.insert(arguments.end(), {"--unset=SLURM_MEM_PER_NODE", "--unset=SLURM_MEM_PER_CPU",
                                     "--unset=SLURM_MEM_PER_GPU"});
  // srun takes these for --verbose, which it refuses beside --quiet.
  arguments.insert(arguments.end(), {"--unset=SLURM_DEBUG", "--unset=SRUN_DEBUG"});
  // It names the node that keeps the steps of the script's own allocation.
  if (agents.allocation != variable("SLURM_JOB_ID"))
    arguments.emplace_back("--unset=SLURM_STEPMGR");
  const std::optional<std::size_t> component = component_of(names.front(), agents);
  const std::string job = agents.allocation + (component ? fmt::format("+{}", *component) : "");
  std::ranges::move(memory_variables(job), std::back_inserter(arguments));
  arguments.push_back(describe_own_variables());
  arguments.emplace_back("FERRY_OWN_STEP=1");  // for the stand-in and the hook in packaging
  arguments.insert(
      arguments.end(),
      {"SLURM_JOB_ID=" + agents.allocation, "srun", "--job-name=" + agents.step_name,
       "--nodelist=" + compress_hostlist(names), fmt::format("--nodes={}", names.size()),
       fmt::format("--ntasks={}", names.size()), "--ntasks-per-node=1", "--cpu-bind=none",
       "--overlap", "--mpi=none", "--export=ALL", "--input=all", "--quiet",
       // The step must outlast any one of its nodes and agents.
       "--no-kill", "--kill-on-bad-exit=0", "--wait=0"});
  if (component) arguments.push_back(fmt::format("--het-group={}", *component));
  // A step with --gres inherits nothing, and srun refuses a number of GPUs beside --gres=none.
  const auto is_gres = [](const std::string& option) { return option.starts_with("--gres="); };
  if (std::ranges::none_of(agents.step_options, is_gres)) {
    if (const auto gpus = option_for_all_gpus(job)) arguments.push_back(*gpus);
  }
  arguments.insert(arguments.end(), agents.step_options.begin(), agents.step_options.end());
  arguments.insert(arguments.end(), agent.begin(), agent.end());
  return {std::move(arguments), secret};
}

}  // namespace ferry::scheduler
