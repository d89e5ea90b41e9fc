#include "cli/rejoin/second_allocation.h"

#include <fmt/format.h>
#include <unistd.h>

#include "agent/contact.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/shell_words.h"
#include "cli/launch/slurm_allocation.h"
#include "cli/slurm/query.h"

namespace ferry::cli::slurm {
namespace {

std::vector<std::string> options_of_this_allocation() {
  constexpr std::pair<const char*, const char*> inherited[] = {
      {"SLURM_JOB_PARTITION", "--partition="},
      {"SLURM_JOB_ACCOUNT", "--account="},
      {"SLURM_JOB_QOS", "--qos="},
      {"SLURM_JOB_RESERVATION", "--reservation="},
      {"SLURM_MEM_PER_NODE", "--mem="},
      {"SLURM_MEM_PER_CPU", "--mem-per-cpu="}};
  std::vector<std::string> options;
  for (const auto& [name, option] : inherited) {
    if (!variable(name).empty()) options.push_back(option + variable(name));
  }
  return options;
}

std::map<std::string, std::uint32_t> cpus_of_this_allocation() {
  const auto nodes = expand_hostlist(variable("SLURM_JOB_NODELIST"));
  const auto counts = slurm::expand_counts(variable("SLURM_JOB_CPUS_PER_NODE"));
  std::map<std::string, std::uint32_t> cpus;
  if (!nodes || !counts || nodes->size() != counts->size()) return cpus;
  for (std::size_t index = 0; index < nodes->size(); ++index)
    cpus[(*nodes)[index]] = (*counts)[index];
  return cpus;
}

Instant parse_time_limit(std::string_view unix_seconds) {
  const auto end = parse_number<std::int64_t>(unix_seconds);
  return end ? Clock::now() + (std::chrono::seconds(*end) - unix_time()) : never;
}

std::string choice_of_machine(const protocol::JobSpec& spec, NodeId node,
                              const std::optional<std::string>& machine) {
  if (machine) return "--nodelist=" + *machine;
  std::vector<std::string> others;
  for (NodeId other = 0; other < spec.node_count(); ++other) {
    if (other != node) others.push_back(spec.nodes[other].name);
  }
  return "--exclude=" + compress_hostlist(others);
}

}  // namespace

// The user's own options come last, and so override the others.
void note_terms_of_allocation(protocol::JobSpec& spec) {
  std::vector<std::string>& options = spec.rejoin_config.sbatch_options;
  const std::vector<std::string> inherited = options_of_this_allocation();
  options.insert(options.begin(), inherited.begin(), inherited.end());
  std::map<std::string, std::uint32_t> cpus = cpus_of_this_allocation();
  for (protocol::NodeSpec& node : spec.nodes) node.allocated_cpus = cpus[node.name];
}

std::vector<std::string> queue_arguments() {
  return {"env",
          "SLURM_TIME_FORMAT=%s",
          "squeue",
          "--all",
          "--noheader",
          "--format=%A %e %j %N",
          "--states=PENDING,CONFIGURING,RUNNING,SUSPENDED",
          fmt::format("--user={}", getuid())};
}

Queue parse_queue(std::string_view output, const protocol::JobSpec& spec) {
  Queue queue;
  for (const std::string_view line : split(output, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() < 3) continue;
    queue.names.emplace(words[2]);
    if (words[0] != spec.agents.allocation) continue;
    queue.first = slurm::parse_nodes(words.back());
    queue.ends_at = parse_time_limit(words[1]);
  }
  return queue;
}

std::string name_of_request(const protocol::JobSpec& spec, NodeId node) {
  return fmt::format("ferry-{}-{}", agent::format_job_id(spec.id), spec.nodes[node].name);
}

std::vector<std::string> sbatch_arguments(const protocol::JobSpec& spec, NodeId node,
                                          const std::optional<std::string>& machine,
                                          Instant ends_at) {
  const protocol::NodeSpec& place = spec.nodes[node];
  std::vector<std::string> arguments = {"sbatch",
                                        "--parsable",
                                        "--job-name=" + name_of_request(spec, node),
                                        choice_of_machine(spec, node, machine),
                                        "--nodes=1",
                                        "--ntasks=1",
                                        "--no-requeue",
                                        "--export=ALL",
                                        "--output=/dev/null"};
  if (place.allocated_cpus > 0)
    arguments.push_back(fmt::format("--cpus-per-task={}", place.allocated_cpus));
  if (ends_at != never) {
    const auto left = std::chrono::ceil<std::chrono::minutes>(ends_at - Clock::now());
    arguments.push_back(fmt::format("--time={}", left.count()));
  }
  // The first allocation may yet be extended, or the partition may set a limit of its own.
  arguments.push_back(
      fmt::format("--signal=B:TERM@{:g}", to_seconds(timeouts::second_allocation_warning)));
  std::ranges::copy(spec.rejoin_config.sbatch_options, std::back_inserter(arguments));
  arguments.push_back(fmt::format("--wrap=exec {} rejoin --job {} {}{}",
                                  quoted_for_shell(own_executable()), agent::format_job_id(spec.id),
                                  machine == place.name ? "" : "--replace ",
                                  quoted_for_shell(place.name)));
  return arguments;
}

Result<Queue> read_queue(const protocol::JobSpec& spec) {
  return parse_queue(FERRY_TRY(run(queue_arguments())), spec);
}

Result<> request_machine(const protocol::JobSpec& spec, NodeId node, const std::string& machine) {
  const Queue queue = FERRY_TRY(read_queue(spec));
  if (queue.names.contains(name_of_request(spec, node))) return {};
  const auto job = run(sbatch_arguments(spec, node, machine, queue.ends_at.value_or(never)));
  if (!job) return fail("cannot ask Slurm for {}: {}", machine, job.error().message);
  say("asked Slurm for {}, as job {}", machine, *job);
  return {};
}

}  // namespace ferry::cli::slurm
