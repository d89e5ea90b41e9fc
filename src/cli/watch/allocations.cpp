#include "cli/watch/allocations.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "agent/request.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/shell_words.h"
#include "cli/launch/slurm_allocation.h"
#include "cli/slurm/query.h"

namespace ferry::cli {
namespace {

using slurm::variable;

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

Instant parse_time_limit(std::string_view unix_seconds) {
  const auto end = parse_number<std::int64_t>(unix_seconds);
  return end ? Clock::now() + (std::chrono::seconds(*end) - unix_time()) : never;
}

}  // namespace

Allocations::Allocations(net::Loop& loop, const protocol::JobSpec& spec,
                         const net::Credentials& credentials, Returns& returns)
    : loop_(loop),
      spec_(spec),
      credentials_(credentials),
      returns_(returns),
      options_(options_of_this_allocation()),
      cpus_(cpus_of_this_allocation()),
      programs_(loop) {
  // The first allocation may be gone by the time of the first request.
  if (spec.rejoin_config.automatic)
    ends_at_ = parse_queue(slurm::query(queue_arguments())).ends_at.value_or(never);
}

void Allocations::advance(std::vector<NodeId> wanted) {
  const auto is_due = [](const auto& entry) { return Clock::now() >= entry.second.next_attempt; };
  if (!advancing_.expired() || (wanted.empty() && std::ranges::none_of(to_hand_back_, is_due)))
    return;
  const Guard guard = std::make_shared<bool>();
  advancing_ = guard;
  programs_.run(queue_arguments(), [=, this](const Result<std::string>& output) {
    if (!output) return log_warning("slurm: squeue failed: {}", output.error().message);
    const Queue queue = parse_queue(*output);
    ends_at_ = queue.ends_at.value_or(ends_at_);
    give_up_nodes(queue, guard);
    for (const NodeId node : wanted) {
      if (queue.first.contains(spec_.nodes[node].name)) {
        returns_.restart(node);
        continue;
      }
      returns_.postpone(node);
      if (!queue.names.contains(name_of_request(node))) request(node, guard);
    }
  });
}

Allocations::Queue Allocations::parse_queue(std::string_view output) const {
  Queue queue;
  for (const std::string_view line : split(output, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() < 3) continue;
    queue.names.emplace(words[2]);
    if (words[0] != spec_.agents.allocation) continue;
    queue.first = slurm::parse_nodes(words.back());
    queue.ends_at = parse_time_limit(words[1]);
  }
  return queue;
}

// The agents exit first. Slurm may end them only after it has given their nodes to other jobs, and
// until then an agent could take ranks again.
void Allocations::give_up_nodes(const Queue& queue, const Guard& guard) {
  const auto shrinking = std::make_shared<Shrinking>(Shrinking{queue.first, {}, guard});
  std::size_t left = queue.first.size();  // it may have nodes that this job does not use
  for (const auto& [node, hand_back] : std::map(to_hand_back_)) {
    const std::string& name = spec_.nodes[node].name;
    const bool is_in_first = queue.first.contains(name);
    if (is_in_first && (spec_.nodes[node].runs_batch_script || left == 1)) {
      say("{} stays in the allocation, since {}", name,
          spec_.nodes[node].runs_batch_script ? "Slurm ends a job that loses its batch script"
                                              : "it is the last node there");
      to_hand_back_.erase(node);
    } else if (Clock::now() >= hand_back.next_attempt) {
      left -= is_in_first ? 1 : 0;
      to_hand_back_.at(node).next_attempt = Clock::now() + timeouts::slurm_drain_retry;
      dismiss(node, shrinking);
    }
  }
}

void Allocations::dismiss(NodeId node, const std::shared_ptr<Shrinking>& shrinking) {
  const auto hear = [this, node, shrinking](const Result<agent::Response>& answer) {
    const bool is_gone = answer ? std::holds_alternative<protocol::Accepted>(answer->reply)
                                : returns_.is_absent(node);
    if (is_gone && shrinking->kept.erase(spec_.nodes[node].name) > 0) {
      shrinking->given.push_back(node);
    } else if (is_gone) {
      note_handed_back({node});
    } else if (answer) {
      to_hand_back_.erase(node);  // it has been undrained
    }
    if (dismissals_.size() == 1 && !shrinking->given.empty()) spare_other_steps(*shrinking);
    dismissals_.erase(node);
  };
  dismissals_[node] = agent::request(loop_, spec_.nodes[node].address, credentials_,
                                     protocol::Dismiss{}, timeouts::agent_dismissal, hear);
}

void Allocations::spare_other_steps(Shrinking shrinking) {
  OtherSteps::Names names;
  for (const NodeId node : shrinking.given) names.insert(spec_.nodes[node].name);
  other_steps_.emplace(loop_, spec_, names, [this, shrinking](const auto& in_use) mutable {
    std::erase_if(shrinking.given, [&](NodeId node) {
      if (in_use && !in_use->contains(spec_.nodes[node].name)) return false;
      shrinking.kept.insert(spec_.nodes[node].name);
      note_failure(node,
                   in_use ? "another step of the allocation runs there" : in_use.error().message);
      return true;
    });
    if (!shrinking.given.empty()) shrink(shrinking);
  });
}

// Slurm refuses until its accounting has recorded the last change. Without slurmdbd, version 22.05
// therefore lets a job shrink only once.
void Allocations::shrink(const Shrinking& shrinking) {
  const Names kept(shrinking.kept.begin(), shrinking.kept.end());
  // scontrol leaves two scripts in its working directory, if it can write there.
  const Names scontrol = {"env",
                          "--chdir=/proc",
                          "scontrol",
                          "update",
                          "JobId=" + slurm::job_argument(spec_.agents.allocation),
                          "NodeList=" + compress_hostlist(kept)};
  programs_.run(scontrol, [this, shrinking](const Result<std::string>& output) {
    if (output) return note_handed_back(shrinking.given);
    for (const NodeId node : shrinking.given) note_failure(node, output.error().message);
  });
}

void Allocations::note_failure(NodeId node, std::string_view why) {
  const auto found = to_hand_back_.find(node);
  if (found == to_hand_back_.end() || std::exchange(found->second.has_failed, true)) return;
  say("{} is empty, but cannot be handed back yet: {}", spec_.nodes[node].name, why);
}

void Allocations::note_handed_back(const std::vector<NodeId>& nodes) {
  Names names;
  for (const NodeId node : nodes) {
    to_hand_back_.erase(node);
    handed_back_.insert(node);
    names.push_back(spec_.nodes[node].name);
  }
  say("handed {} back to Slurm", compress_hostlist(names));
}

void Allocations::request(NodeId node, const Guard& guard) {
  if (Clock::now() + timeouts::second_allocation_warning >= ends_at_) return;
  requested_.insert(node);
  programs_.run(sbatch_arguments(node), [this, node, guard](const Result<std::string>& output) {
    const std::string& name = spec_.nodes[node].name;
    const std::string failure = output ? "" : output.error().message;
    const bool is_news = std::exchange(last_failure_, failure) != failure;
    if (output) return say("asked Slurm for {} again, as job {}", name, *output);
    if (is_news) say("cannot ask Slurm for {} again: {}; see --rejoin-options", name, failure);
  });
}

// The user's own options come last, and so override the others.
Allocations::Names Allocations::sbatch_arguments(NodeId node) const {
  const std::string& name = spec_.nodes[node].name;
  Names arguments = {"sbatch",
                     "--parsable",
                     "--job-name=" + name_of_request(node),
                     "--nodelist=" + name,
                     "--nodes=1",
                     "--ntasks=1",
                     "--no-requeue",
                     "--export=ALL",
                     "--output=/dev/null"};
  if (cpus_.contains(name)) arguments.push_back(fmt::format("--cpus-per-task={}", cpus_.at(name)));
  if (ends_at_ != never) {
    const auto left = std::chrono::ceil<std::chrono::minutes>(ends_at_ - Clock::now());
    arguments.push_back(fmt::format("--time={}", left.count()));
  }
  // The first allocation may yet be extended, or the partition may set a limit of its own.
  arguments.push_back(
      fmt::format("--signal=B:TERM@{:g}", to_seconds(timeouts::second_allocation_warning)));
  for (const Names& more : {options_, spec_.rejoin_config.sbatch_options})
    arguments.insert(arguments.end(), more.begin(), more.end());
  arguments.push_back(fmt::format("--wrap=exec {} rejoin --job {} {}",
                                  quoted_for_shell(own_executable()),
                                  agent::format_job_id(spec_.id), quoted_for_shell(name)));
  return arguments;
}

std::string Allocations::name_of_request(NodeId node) const {
  return fmt::format("ferry-{}-{}", agent::format_job_id(spec_.id), spec_.nodes[node].name);
}

void Allocations::cancel_requests(bool signalled) const {
  if (requested_.empty()) return;
  Names names;
  for (const NodeId node : requested_) names.push_back(name_of_request(node));
  const std::string state =
      slurm::query({"squeue", "--noheader", "--format=%T", "--states=all",
                    "--jobs=" + slurm::job_argument(spec_.agents.allocation)});
  const bool is_cancelled =
      state == "CANCELLED" || state == "TIMEOUT" || (signalled && state == "COMPLETING");
  const std::string ids = slurm::query(
      {"squeue", "--all", "--noheader", "--format=%A", fmt::format("--user={}", getuid()),
       is_cancelled ? "--states=PENDING,RUNNING" : "--states=PENDING",
       fmt::format("--name={}", fmt::join(names, ","))});
  Names scancel = {"scancel"};
  for (const std::string_view id : split(ids, "\n")) scancel.emplace_back(id);
  if (scancel.size() > 1) slurm::query(std::move(scancel));
}

}  // namespace ferry::cli
