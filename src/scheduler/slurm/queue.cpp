#include "scheduler/queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/hostlist.h"
#include "base/shell_quoting.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "scheduler/slurm/commands.h"

namespace ferry::scheduler {
namespace {

Instant parse_time_limit(std::string_view unix_seconds) {
  const auto end = parse_number<std::int64_t>(unix_seconds);
  return end ? Clock::now() + (std::chrono::seconds(*end) - unix_time()) : never;
}

Question<std::string> own_jobs(std::vector<std::string> options) {
  options.insert(options.begin(), {"squeue", "--all", "--noheader", slurm::user_option()});
  return slurm::command(options);
}

}  // namespace

namespace {

Question<std::set<std::string>> nodes_in_column(const std::string& allocation, const char* format) {
  const auto squeue = slurm::squeue_about(allocation, {format, "--states=RUNNING,SUSPENDED"});
  return read_as<std::set<std::string>>(squeue, [](std::string_view output) {
    std::set<std::string> nodes;
    for (const auto& words : slurm::rows_of_jobs(output)) {
      if (words.size() == 2) nodes.merge(slurm::parse_nodes(words[1]));
    }
    return nodes;
  });
}

}  // namespace

Question<std::set<std::string>> nodes_of(const std::string& allocation) {
  return nodes_in_column(allocation, "--format=%A %N");
}

Question<std::set<std::string>> requested_nodes_of(const std::string& allocation) {
  return nodes_in_column(allocation, "--format=%A %n");
}

Question<Duration> start_of(const std::string& allocation) {
  const auto squeue = slurm::squeue_about(allocation, {"--format=%A %S"});
  return read_as<Duration>(squeue, [](std::string_view output) -> Duration {
    const auto rows = slurm::rows_of_jobs(output);
    const std::string_view seconds = rows.empty() ? "" : rows.front().back();
    return std::chrono::seconds(parse_number<std::int64_t>(seconds).value_or(0));
  });
}

Question<Fate> fate_of(const std::string& allocation) {
  const auto squeue = slurm::squeue_about(allocation, {"--format=%A %T", "--states=all"});
  return read_as<Fate>(squeue, [](std::string_view output) {
    const auto rows = slurm::rows_of_jobs(output);
    const std::string_view state = rows.empty() ? "" : rows.front().back();
    if (state == "CANCELLED" || state == "TIMEOUT") return Fate::was_cancelled;
    return state == "COMPLETING" ? Fate::is_ending : Fate::other;
  });
}

Question<Queue> queue_with(const std::string& first_allocation) {
  const auto squeue =
      own_jobs({"--format=%A %e %K %j %N", "--states=PENDING,CONFIGURING,RUNNING,SUSPENDED"});
  return read_as<Queue>(squeue, [first_allocation](std::string_view output) {
    Queue queue;
    for (const auto& words : slurm::rows_of_jobs(output)) {
      if (words.size() < 4) continue;
      queue.names.emplace(words[3]);
      if (words[0] != first_allocation) continue;
      queue.first = slurm::parse_nodes(words.back());
      queue.ends_at = parse_time_limit(words[1]);
      queue.is_of_array = words[2] != "N/A";
    }
    return queue;
  });
}

Question<std::vector<Suspended>> suspended_allocations() {
  const auto squeue = own_jobs({"--states=SUSPENDED", "--format=%A %j"});
  return read_as<std::vector<Suspended>>(squeue, [](std::string_view output) {
    std::vector<Suspended> allocations;
    for (const auto& words : slurm::rows_of_jobs(output)) {
      if (words.size() >= 2) allocations.push_back({std::string(words[0]), std::string(words[1])});
    }
    return allocations;
  });
}

// A new root may lack a node's report. But the names of the allocations that `ferry watch` requests
// begin like that of the job's step.
bool includes_job(std::span<const Suspended> allocations, const protocol::JobSpec& spec,
                  std::span<const protocol::NodeStatus> nodes) {
  return std::ranges::any_of(allocations, [&](const Suspended& one) {
    if (one.id == spec.agents.allocation || one.name.starts_with(spec.agents.step_name))
      return true;
    return std::ranges::any_of(nodes, [&](const protocol::NodeStatus& node) {
      return parse_number<std::uint32_t>(one.id) == node.report.allocation;
    });
  });
}

Question<std::string> submit(const Request& request) {
  std::vector<std::string> arguments = {
      "sbatch",       "--parsable",   "--job-name=" + request.name, "--nodes=1", "--ntasks=1",
      "--no-requeue", "--export=ALL", "--output=/dev/null"};
  if (request.machine) {
    arguments.push_back("--nodelist=" + *request.machine);
  } else if (!request.excluded.empty()) {
    arguments.push_back("--exclude=" + compress_hostlist(request.excluded));
  }
  if (request.cpus > 0) arguments.push_back(fmt::format("--cpus-per-task={}", request.cpus));
  if (request.ends_at != never) {
    const auto left = std::chrono::ceil<std::chrono::minutes>(request.ends_at - Clock::now());
    arguments.push_back(fmt::format("--time={}", left.count()));
    // Rounded up, the time may reach into a reservation that the first allocation keeps clear of.
    const auto least = request.may_be_short ? left.count() / 2 : left.count() - 1;
    if (least > 0 && slurm::value_of_option(request.options, "--time").empty() &&
        slurm::value_of_option(request.options, "-t").empty())
      arguments.push_back(fmt::format("--time-min={}", least));
  }
  // The first allocation may yet be extended, or the partition may set a limit of its own.
  if (request.warns) {
    arguments.push_back(
        fmt::format("--signal=B:TERM@{:g}", to_seconds(timeouts::second_allocation_warning)));
  }
  if (!request.machine && !request.constraint.empty())
    arguments.push_back("--constraint=" + request.constraint);
  std::ranges::copy(request.options, std::back_inserter(arguments));
  arguments.emplace_back("--wrap=exec");
  for (const std::string& word : request.command) arguments.back() += " " + quoted_for_shell(word);
  return slurm::command(arguments);
}

// Slurm refuses until its accounting has recorded the last change. Without slurmdbd, version 22.05
// therefore lets a job shrink only once.
Question<> shrink(const std::string& allocation, const std::set<std::string>& kept) {
  const std::string job = slurm::job_argument(allocation);
  const std::vector<std::string> names(kept.begin(), kept.end());
  const Question<> order = kept.empty() ? slurm::order({"scancel", job})
                                        : slurm::order({"scontrol", "update", "JobId=" + job,
                                                        "NodeList=" + compress_hostlist(names)});
  const auto check = [](const Queue& queue) -> Result<> {
    if (queue.is_of_array) return fail("{}", why_arrays_stay_whole);
    if (queue.first.empty()) return fail("the job has no nodes any more");
    return {};
  };
  return follow_up(
      read_as<void>(queue_with(allocation), check),
      [order](const Result<>& may_shrink) { return may_shrink ? order : Question<>(); });
}

bool awaits_next_attempt(int failures) {
  constexpr int attempts = 5;
  if (failures >= attempts) return false;
  const Instant limit = Clock::now() + timeouts::slurm_absence;
  for (Duration delay = failures * timeouts::slurm_retry_min; Clock::now() < limit;
       delay = std::min(2 * delay, timeouts::slurm_query)) {
    std::this_thread::sleep_for(delay);
    if (ask(own_jobs({"--format=%A"}))) return true;
  }
  return false;
}

Result<> cancel_by_name(const std::set<std::string>& names, bool running_ones_too) {
  const std::string ids = FERRY_TRY(ask(
      own_jobs({"--format=%A", running_ones_too ? "--states=PENDING,RUNNING" : "--states=PENDING",
                fmt::format("--name={}", fmt::join(names, ","))})));
  std::vector<std::string> scancel = {"scancel"};
  for (const auto& words : slurm::rows_of_jobs(ids)) scancel.emplace_back(words[0]);
  return scancel.size() > 1 ? ask(slurm::order(scancel)) : Result<>();
}

}  // namespace ferry::scheduler
