#include "scheduler/allocation.h"

#include <algorithm>
#include <numeric>

#include "base/hostlist.h"
#include "base/text.h"
#include "scheduler/cluster.h"
#include "scheduler/members.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/slurm/resources.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

// JOB_ID:NODELIST. The id is there because a job that a script submits inherits the variable.
constexpr const char* gone_variable = "FERRY_GONE_NODES";

// Each of these has a copy, with the prefix, from before the first node left.
constexpr const char* original_prefix = "FERRY_ORIGINAL_";
constexpr const char* copied_variables[] = {"SLURM_JOB_NODELIST", "SLURM_TASKS_PER_NODE",
                                            "SLURM_JOB_CPUS_PER_NODE"};

// The copies do not count once the script has set a list of its own.
bool has_original_variables() {
  const auto original = expand_hostlist(variable("FERRY_ORIGINAL_SLURM_JOB_NODELIST"));
  const auto listed = expand_hostlist(variable("SLURM_JOB_NODELIST"));
  const std::size_t gone = gone_nodes().size();
  return gone > 0 && original && listed && original->size() == listed->size() + gone;
}

std::string original_variable(const std::string& name) {
  return variable((has_original_variables() ? original_prefix + name : name).c_str());
}

// Nothing if the variable is missing, or stale because the allocation has shrunk.
std::vector<std::uint32_t> count_for_each_node(const std::string& value, std::size_t node_count) {
  auto counts = expand_counts(value);
  return counts && counts->size() == node_count ? *counts : std::vector<std::uint32_t>();
}

// The script may have set its own counts for the nodes that are left. A gone node then counts as
// the last of them, where the spares are.
std::vector<std::uint32_t> tasks_of(std::span<const std::string> names) {
  auto original = count_for_each_node(original_variable("SLURM_TASKS_PER_NODE"), names.size());
  if (!has_original_variables() || original.empty()) return original;
  const std::vector<std::string> gone = gone_nodes();
  const auto own =
      count_for_each_node(variable("SLURM_TASKS_PER_NODE"), names.size() - gone.size());
  std::vector<std::uint32_t> tasks;
  bool is_changed = false;
  for (std::size_t node = 0, next = 0; node < names.size() && !own.empty(); ++node) {
    const bool is_left = next < own.size() && std::ranges::count(gone, names[node]) == 0;
    tasks.push_back(is_left ? own[next++] : own.back());
    is_changed |= is_left && tasks.back() != original[node];
  }
  return is_changed ? tasks : original;
}

std::vector<std::uint32_t> counts_of_kept(const char* name, std::span<const std::string> listed,
                                          const std::set<std::string>& kept) {
  const std::vector<std::uint32_t> all = count_for_each_node(variable(name), listed.size());
  std::vector<std::uint32_t> counts;
  for (std::size_t node = 0; node < all.size(); ++node) {
    if (kept.contains(listed[node])) counts.push_back(all[node]);
  }
  return counts;
}

bool asks_for_memory(std::string_view option) {
  return option == "--mem" || option.starts_with("--mem=") || option.starts_with("--mem-per-");
}

// A constraint with counts, as in "big*2", says nothing of a single node.
void note_choice_of_nodes(std::string_view job, protocol::RejoinConfig& config) {
  constexpr std::string_view none = "(null)";
  for (const std::string_view features : slurm::values_in(job, "Features")) {
    if (features != none && features.find('*') == features.npos) config.constraint = features;
  }
  for (const std::string_view nodes : slurm::values_in(job, "ExcNodeList")) {
    if (nodes != none)
      std::ranges::copy(slurm::parse_nodes(nodes), std::back_inserter(config.excluded));
  }
}

std::map<std::string, std::uint32_t> cpus_of_this_allocation() {
  const auto nodes = expand_hostlist(variable("SLURM_JOB_NODELIST"));
  const auto counts = expand_counts(variable("SLURM_JOB_CPUS_PER_NODE"));
  std::map<std::string, std::uint32_t> cpus;
  if (!nodes || !counts || nodes->size() != counts->size()) return cpus;
  for (std::size_t index = 0; index < nodes->size(); ++index)
    cpus[(*nodes)[index]] = (*counts)[index];
  return cpus;
}

std::set<std::string> nodes_in_terms(std::string_view field) {
  const std::string terms = variable(terms_variable);
  const std::vector<std::string_view> lists = slurm::values_in(terms, field);
  return slurm::parse_nodes(lists.empty() || lists.front() == "(null)" ? "" : lists.front());
}

}  // namespace

bool in_allocation() {
  return !variable("SLURM_JOB_ID").empty() && !variable("SLURM_JOB_NODELIST").empty();
}

std::string own_allocation() {
  return variable("SLURM_JOB_ID");
}

std::string own_node_name() {
  return variable("SLURMD_NODENAME");
}

bool in_step() {
  return !variable("SLURM_STEP_ID").empty();
}

int restart_count() {
  return parse_number<int>(variable("SLURM_RESTART_COUNT")).value_or(0);
}

StepShape shape_of_new_step() {
  return {slurm::parse_nodes(variable("SLURM_STEP_NODELIST")),
          parse_number<std::uint32_t>(variable("SLURM_STEP_NUM_TASKS")).value_or(0)};
}

bool has_task_count() {
  return !variable("SLURM_NTASKS").empty();
}

Result<std::vector<AllocatedNode>> own_nodes(std::optional<std::uint32_t> step_cpus_per_task) {
  const auto names = expand_hostlist(original_variable("SLURM_JOB_NODELIST"));
  if (!names) return fail("bad SLURM_JOB_NODELIST: {}", names.error().message);
  const auto tasks = tasks_of(*names);
  const auto cpus =
      count_for_each_node(original_variable("SLURM_JOB_CPUS_PER_NODE"), names->size());
  const auto cpus_per_task =
      std::max(parse_number<std::uint32_t>(variable("SLURM_CPUS_PER_TASK")).value_or(1), 1U);
  std::vector<AllocatedNode> nodes(names->size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    AllocatedNode& node = nodes[index];
    node.name = (*names)[index];
    if (!tasks.empty()) node.tasks = tasks[index];
    if (cpus.empty()) continue;
    node.slots = step_cpus_per_task ? cpus[index] / *step_cpus_per_task
                                    : std::max(cpus[index] / cpus_per_task, node.tasks.value_or(1));
  }
  return nodes;
}

// $SLURM_TASKS_PER_NODE counts threads as room. With --threads-per-core, the job's CPUs are only
// those that it uses.
std::map<std::string, std::uint32_t> find_tasks_that_cores_hold() {
  const auto per_core = parse_number<std::uint32_t>(variable("SLURM_NTASKS_PER_CORE"));
  const auto used = parse_number<std::uint32_t>(variable("SLURM_THREADS_PER_CORE"));
  const std::map<std::string, std::uint32_t> cpus = cpus_of_this_allocation();
  if (!per_core || cpus.empty()) return {};
  std::vector<std::string> names;
  names.reserve(cpus.size());
  for (const auto& [name, count] : cpus) names.push_back(name);
  std::map<std::string, std::uint32_t> tasks;
  for (const auto& [name, threads] :
       ask_for_launch(cpus_of_each_core(names)).value_or(ByNode<std::uint32_t>())) {
    const std::uint32_t on_core = std::max(std::min(threads, used.value_or(threads)), 1U);
    if (cpus.contains(name)) tasks[name] = (cpus.at(name) + on_core - 1) / on_core * *per_core;
  }
  return tasks;
}

Result<std::string> describe_own_allocation() {
  return ask(slurm::details_of(own_allocation())).map(slurm::with_largest_node);
}

// The script may have changed its variables, so they count only where Slurm gives no answer.
std::vector<std::string> options_of_terms(std::string_view job) {
  constexpr std::array<const char*, 3> inherited[] = {
      {"Partition", "SLURM_JOB_PARTITION", "--partition="},
      {"Account", "SLURM_JOB_ACCOUNT", "--account="},
      {"QOS", "SLURM_JOB_QOS", "--qos="},
      {"Reservation", "SLURM_JOB_RESERVATION", "--reservation="},
      {"MinMemoryNode", "SLURM_MEM_PER_NODE", "--mem="},
      {"MinMemoryCPU", "SLURM_MEM_PER_CPU", "--mem-per-cpu="}};
  std::vector<std::string> options;
  for (const auto& [field, name, option] : inherited) {
    const std::vector<std::string_view> values = slurm::values_in(job, field);
    std::string value = job.empty() ? variable(name) : std::string(values.empty() ? "" : values[0]);
    if (!values.empty() && asks_for_memory(option))
      value = std::to_string(slurm::mebibytes_in(value));
    if (!value.empty() && value != "(null)") options.push_back(option + value);
  }
  // With --mem-per-gpu, only the details show the memory.
  if (const auto sizes = slurm::values_in(job, "Mem");
      !sizes.empty() && !slurm::values_in(job, "MemPerTres").empty()) {
    std::erase_if(options, asks_for_memory);
    options.push_back(fmt::format("--mem={}", sizes.front()));
  }
  for (const std::string_view size : slurm::values_in(job, "MinTmpDiskNode")) {
    if (const auto mebibytes = slurm::mebibytes_in(size); mebibytes > 0)
      options.push_back(fmt::format("--tmp={}", mebibytes));
  }
  if (std::ranges::count(slurm::values_in(job, "TimeLimit"), "UNLIMITED") > 0)
    options.emplace_back("--time=UNLIMITED");
  // The job's CPUs count only the threads that it uses.
  for (const std::string_view counts : slurm::values_in(job, "ReqB:S:C:T")) {
    if (const auto threads = parse_number<std::uint32_t>(counts.substr(counts.rfind(':') + 1)))
      options.push_back(fmt::format("--threads-per-core={}", *threads));
  }
  // A job with whole nodes has all their CPUs and GPUs, and its requests name those. With
  // --exclusive, Slurm 22.05 would miscount a node that the job has given up.
  if (const std::string resources = slurm::resources_of_node(job); !resources.empty())
    options.push_back("--gres=" + resources);
  return options;
}

std::set<std::string> nodes_of_terms() {
  return nodes_in_terms("NodeList");
}

std::set<std::string> named_nodes_of_terms() {
  return nodes_in_terms("ReqNodeList");
}

// The user's own options come last, and so override the others. But sbatch refuses two kinds of
// options for memory.
void note_terms_of_allocation(protocol::JobSpec& spec) {
  std::vector<std::string>& options = spec.rejoin_config.sbatch_options;
  std::string job = allocation_of_ferry_sbatch().empty() ? "" : variable(terms_variable);
  if (job.empty()) job = describe_own_allocation().value_or("");
  note_choice_of_nodes(job, spec.rejoin_config);
  std::vector<std::string> inherited = options_of_terms(job);
  if (std::ranges::any_of(options, asks_for_memory)) std::erase_if(inherited, asks_for_memory);
  options.insert(options.begin(), inherited.begin(), inherited.end());
  std::map<std::string, std::uint32_t> cpus = cpus_of_this_allocation();
  for (protocol::NodeSpec& node : spec.nodes) node.allocated_cpus = cpus[node.name];
}

Result<std::map<std::string, std::string>> find_current_variables() {
  const auto listed = expand_hostlist(variable("SLURM_JOB_NODELIST"));
  if (!allocation_of_ferry_sbatch().empty()) return {};  // every role gets a machine again
  auto current = FERRY_TRY(ask(nodes_of(own_allocation())));
  if (listed && !current.empty() && current.size() < listed->size()) {
    const Roster roster = FERRY_TRY(read_roster(own_allocation()));
    for (const Member& member : roster.members) {
      if (!member.node.empty()) current.insert(member.role);
    }
  }
  std::vector<std::string> gone = gone_nodes();
  std::vector<std::string> kept;
  std::map<std::string, std::string> variables;
  if (!listed) return variables;
  for (const std::string& node : *listed) (current.contains(node) ? kept : gone).push_back(node);
  if (kept.empty() || kept.size() == listed->size()) return variables;

  for (const std::string name : copied_variables)
    variables[original_prefix + name] = original_variable(name);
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

}  // namespace ferry::scheduler
