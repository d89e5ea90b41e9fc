#include "scheduler/split.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/slurm/resources.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

using slurm::values_in;

// A path may have spaces, and so has a line to itself.
std::string path_in(std::string_view description, std::string_view name) {
  for (std::string_view line : split(description, "\n")) {
    line.remove_prefix(std::min(line.find_first_not_of(' '), line.size()));
    if (line.starts_with(name)) return std::string(line.substr(name.size()));
  }
  return {};
}

// From 24.05 on, a site may have several of some, as in "Epilog[0]".
std::string_view chosen(std::string_view settings, const std::string& name) {
  std::string_view value = slurm::setting_in(settings, name);
  if (value.empty()) value = slurm::setting_in(settings, name + "[0]");
  return value == "(null)" || value.ends_with("none") ? "" : value;
}

template <class T>
void lower(std::optional<T>& limit, T value) {
  limit = std::min(limit.value_or(value), value);
}

// A limit and its use read "MaxJobs=4(1)", with N for none. Which record overrides which is not
// worked out, so the lowest counts.
std::optional<std::uint32_t> least_room(std::string_view accounts, std::string_view names) {
  std::optional<std::uint32_t> room;
  for (const std::string_view name : split(names, " ")) {
    for (const std::string_view value : values_in(accounts, name)) {
      const std::vector<std::string_view> counts = split(value, "()");
      const auto most = counts.size() == 2 ? parse_number<std::uint32_t>(counts[0]) : std::nullopt;
      if (!most) continue;
      const std::uint32_t used = parse_number<std::uint32_t>(counts[1]).value_or(0);
      lower(room, *most - std::min(used, *most));
    }
  }
  return room;
}

// Up to 25.11, OverSubscribe=NO means that. Later it is the default, and Exclusive has the answer.
bool is_of_whole_nodes(std::string_view exclusive) {
  return exclusive == "NODE" || exclusive == "TOPO";
}

}  // namespace

JobFacts parse_job_facts(std::string_view description) {
  const auto is = [&](const char* name, std::string_view value) {
    return std::ranges::count(values_in(description, name), value) > 0;
  };
  JobFacts facts{
      .is_of_array = !values_in(description, "ArrayJobId").empty(),
      .is_heterogeneous = !values_in(description, "HetJobId").empty(),
      .can_be_requeued = is("Requeue", "1"),
      .is_exclusive = is("OverSubscribe", "NO") &&
                      std::ranges::all_of(values_in(description, "Exclusive"), is_of_whole_nodes),
      .has_unequal_nodes = slurm::has_unequal_resources(description),
      .error_file = path_in(description, "StdErr="),
      .terms = slurm::with_largest_node(description)};
  for (const std::string_view time : values_in(description, "PreemptTime"))
    facts.is_preempted |= parse_number<std::int64_t>(time) > 0;
  if (const auto lists = values_in(description, "NodeList"); !lists.empty())
    facts.nodes = slurm::parse_nodes(lists.front());
  return facts;
}

Result<JobFacts> facts_of_job(const std::string& allocation) {
  return ask_patiently(slurm::details_of(allocation)).map(parse_job_facts);
}

Result<bool> is_requeue_due(const std::string& first, const std::string& member) {
  if (member.empty()) return false;
  const std::string failed =
      FERRY_TRY(ask_patiently(slurm::squeue_about(member, {"--states=NODE_FAIL", "--format=%A"})));
  return !slurm::rows_of_jobs(failed).empty() && FERRY_TRY(facts_of_job(first)).can_be_requeued;
}

SiteFacts parse_site_facts(std::string_view settings) {
  const auto has = [&](const char* name) { return !chosen(settings, name).empty(); };
  const auto lists = [&](const char* name, std::string_view word) {
    return std::ranges::count(split(chosen(settings, name), ","), word) > 0;
  };
  return {.hides_jobs = lists("PrivateData", "jobs"),
          .has_prolog = has("Prolog"),
          .has_epilog = has("Epilog"),
          .has_private_directories = has("JobContainerType") || has("NamespaceType"),
          .suspends_jobs = lists("PreemptMode", "GANG") || lists("PreemptMode", "SUSPEND"),
          .limits_jobs = lists("AccountingStorageEnforce", "limits"),
          .step_prolog = std::string(chosen(settings, "SrunProlog"))};
}

Result<SiteFacts> facts_of_site() {
  return ask(slurm::command({"scontrol", "show", "config"})).map(parse_site_facts);
}

// Times are in minutes.
Limits parse_limits(std::string_view accounts) {
  Limits limits{.more_jobs = least_room(accounts, "GrpJobs MaxJobs MaxJobsPA MaxJobsPU"),
                .more_submissions = least_room(
                    accounts, "GrpSubmitJobs MaxSubmitJobs MaxSubmitJobsPA MaxSubmitJobsPU")};
  for (const std::string_view value : values_in(accounts, "MaxWallPJ")) {
    if (const auto minutes = parse_number<std::uint32_t>(value); minutes > 0U)
      lower<Duration>(limits.longest_job, std::chrono::minutes(*minutes));
  }
  return limits;
}

// A partition may have a quality of service of its own.
Result<Limits> limits_for(std::span<const std::string> options) {
  const std::string partition = FERRY_TRY(ask_patiently(slurm::command(
      {"scontrol", "show", "partition", slurm::value_of_option(options, "--partition=")})));
  const std::vector<std::string_view> of_partition = values_in(partition, "QoS");
  const std::string qualities = fmt::format("qos={},{}", slurm::value_of_option(options, "--qos="),
                                            fmt::join(of_partition, ","));
  return ask_patiently(
             slurm::command({"scontrol", "show", "assoc_mgr", "flags=assoc,qos", qualities,
                             "accounts=" + slurm::value_of_option(options, "--account="),
                             "users=" + variable("SLURM_JOB_USER")}))
      .map(parse_limits);
}

Result<std::string> script_of(const std::string& allocation) {
  return ask_patiently(
      slurm::command({"scontrol", "write", "batch_script", slurm::job_argument(allocation), "-"}));
}

}  // namespace ferry::scheduler
