#include "scheduler/granted_nodes.h"

#include <map>

#include "base/fd.h"
#include "base/hostlist.h"
#include "base/json.h"
#include "base/text.h"
#include "base/text_file.h"
#include "scheduler/question.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

Result<Share> parse_share(std::string_view host, std::string_view slots) {
  const auto count = parse_number<std::uint32_t>(slots);
  if (!count) return fail("expected a number of slots after {}, found '{}'", host, slots);
  return Share{std::string(host), *count};
}

Result<Grant> nodes_of_pbs() {
  if (const std::string path = variable("PBS_NODEFILE"); !path.empty()) return HostFile{path};
  if (variable("PBS_JOBID").empty()) return Grant();
  return fail("PBS_NODEFILE is not set");
}

Result<Grant> nodes_of_lsf() {
  if (const std::string path = variable("LSB_DJOB_HOSTFILE"); !path.empty()) return HostFile{path};
  const std::string pairs = variable("LSB_MCPU_HOSTS");
  const std::vector<std::string_view> words = split(pairs, " ");
  Shares shares;
  for (std::size_t at = 0; at < words.size(); at += 2)
    shares.push_back(FERRY_TRY(parse_share(words[at], at + 1 < words.size() ? words[at + 1] : "")));
  if (!shares.empty()) return shares;
  if (variable("LSB_JOBID").empty()) return Grant();
  return fail("neither LSB_DJOB_HOSTFILE nor LSB_MCPU_HOSTS is set");
}

// A line is "HOST SLOTS QUEUE BINDING". A job without a parallel environment has no file, and one
// host.
Result<Grant> nodes_of_grid_engine() {
  const std::string path = variable("PE_HOSTFILE");
  if (path.empty()) {
    const auto hosts = parse_number<std::uint32_t>(variable("NHOSTS")).value_or(1);
    if (variable("SGE_ROOT").empty() || hosts <= 1) return Grant();
    return fail("it has {} hosts, but PE_HOSTFILE is not set", hosts);
  }
  const std::string text = FERRY_TRY(read_text_file(path));
  Shares shares;
  for (const std::string_view line : split(text, "\r\n")) {
    const std::vector<std::string_view> words = split(line, " \t");
    if (!words.empty())
      shares.push_back(FERRY_TRY(parse_share(words[0], words.size() > 1 ? words[1] : "")));
  }
  if (shares.empty()) return fail("{} names no host", path);
  return shares;
}

// A task of `flux run` has its job's id. The script of `flux batch` or `flux alloc` has an instance
// of its own, which is a job of the instance above. An instance that is no job may be the whole
// cluster.
Result<Grant> nodes_of_flux() {
  if (variable("FLUX_URI").empty()) return Grant();
  if (const std::string job = variable("FLUX_JOB_ID"); !job.empty())
    return ask(read_as<Shares>(output_of({"flux", "job", "info", job, "R"}), parse_flux_resources));
  if (const auto job = ask(output_of({"flux", "getattr", "jobid"})); !job)
    return fail("FLUX_URI leads to no instance of `flux batch` or `flux alloc` ({})",
                job.error().message);
  return ask(
      read_as<Shares>(output_of({"flux", "kvs", "get", "resource.R"}), parse_flux_resources));
}

// "0-2,5" is 0, 1, 2 and 5.
Result<std::vector<std::uint32_t>> expand_ids(const std::string& set) {
  std::vector<std::uint32_t> ids;
  for (const std::string& name :
       FERRY_TRY(expand_hostlist(set.starts_with('[') ? set : "[" + set + "]"))) {
    const auto id = parse_number<std::uint32_t>(name);
    if (!id) return fail("expected numbers such as 0-2,5, found '{}'", set);
    ids.push_back(*id);
  }
  return ids;
}

}  // namespace

// The hosts are listed in the order of their ranks.
Result<Shares> parse_flux_resources(std::string_view text) try {
  const Json execution = Json::parse(text).at("execution");
  std::map<std::uint32_t, std::uint32_t> cores_of_ranks;
  for (const Json& entry : execution.at("R_lite")) {
    const auto cores = FERRY_TRY(expand_ids(entry.at("children").at("core")));
    for (const std::uint32_t rank : FERRY_TRY(expand_ids(entry.at("rank"))))
      cores_of_ranks[rank] += cores.size();
  }
  std::vector<std::string> hosts;
  for (const Json& list : execution.at("nodelist")) {
    for (std::string& host : FERRY_TRY(expand_hostlist(list.get<std::string>())))
      hosts.push_back(std::move(host));
  }
  if (hosts.size() != cores_of_ranks.size())
    return fail("its resources have {} hosts for {} ranks", hosts.size(), cores_of_ranks.size());
  Shares shares;
  for (const auto& [rank, cores] : cores_of_ranks) shares.push_back({hosts[shares.size()], cores});
  return shares;
} catch (const Json::exception& error) {
  return fail("its resources cannot be read: {}", error.what());
}

// Flux comes last: it also runs inside the jobs of the others, in an instance that is no job of
// Flux's.
Result<Grant> granted_nodes() {
  constexpr std::pair<const char*, Result<Grant> (*)()> schedulers[] = {
      {"PBS", nodes_of_pbs},
      {"LSF", nodes_of_lsf},
      {"Grid Engine", nodes_of_grid_engine},
      {"Flux", nodes_of_flux}};
  for (const auto& [name, find_nodes] : schedulers) {
    Result<Grant> grant = find_nodes();
    if (!grant)
      return fail("cannot find the nodes of this {} job: {}", name, grant.error().message);
    if (!std::holds_alternative<std::monostate>(*grant)) return grant;
  }
  return Grant();
}

bool in_job_of_other_scheduler() {
  const Result<Grant> grant = granted_nodes();
  return !grant || !std::holds_alternative<std::monostate>(*grant);
}

}  // namespace ferry::scheduler
