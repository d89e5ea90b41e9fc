#include "scheduler/members.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/hostlist.h"
#include "base/installation.h"
#include "base/text.h"
#include "base/timeouts/rejoin.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/split.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

constexpr const char* member_variable = "FERRY_MEMBER";

// Each ends with a bar, and may be empty.
std::vector<std::string_view> fields_in(std::string_view line) {
  std::vector<std::string_view> fields;
  for (std::size_t end = 0; (end = line.find('|')) != line.npos; line.remove_prefix(end + 1))
    fields.push_back(line.substr(0, end));
  return fields;
}

// From [days-][hours:]minutes:seconds.
std::optional<Duration> length_of(std::string_view text) {
  const std::vector<std::string_view> words = split(text, "-:\n");
  constexpr std::int64_t units[] = {1, 60, 60 * 60, 24 * 60 * 60};
  std::int64_t seconds = 0;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const auto count = parse_number<std::int64_t>(words[words.size() - 1 - index]);
    if (!count || index >= std::size(units)) return std::nullopt;
    seconds += *count * units[index];
  }
  return seconds > 0 ? std::optional(std::chrono::seconds(seconds)) : std::nullopt;
}

// A script on a node of its own may have more time than the members' partition or account gives.
Result<Duration> longest_time_in(std::span<const std::string> options) {
  const std::string partition = slurm::value_of_option(options, "--partition=");
  if (partition.empty()) return timeouts::longest_member;
  const std::string limit = FERRY_TRY(ask(slurm::command(
      {"sinfo", "--noheader", "--summarize", "--format=%l", "--partition=" + partition})));
  Duration longest = length_of(limit).value_or(timeouts::longest_member);
  if (!FERRY_TRY(facts_of_site()).limits_jobs) return longest;
  return std::min(longest, FERRY_TRY(limits_for(options)).longest_job.value_or(longest));
}

Result<Question<std::string>> submission_of_member(const std::string& first, const Roster& roster,
                                                   Request request, std::size_t peers) {
  request.warns = false;
  request.options.insert(request.options.begin(), "--chdir=/");
  request.command = {own_executable(),     "keep", "--node-for", first, "--peers",
                     std::to_string(peers)};
  // Slurm does not show when the grace time of a job without a time limit ends.
  std::erase(request.options, "--time=UNLIMITED");
  request.ends_at = std::min(roster.first_ends_at, Clock::now() + timeouts::longest_member);
  if (!allocation_of_ferry_sbatch().empty() && nodes_of_terms().contains(own_node_name()))
    return submit(request);
  static std::optional<Duration> longest;  // a script's requests all have the same terms
  if (!longest) longest = FERRY_TRY(longest_time_in(request.options));
  request.ends_at = std::min(request.ends_at, Clock::now() + *longest);
  return submit(request);
}

}  // namespace

std::string name_of_member(const std::string& first, const std::string& role) {
  return fmt::format("ferry-{}-{}", first, role);
}

// A grace time begins with SIGTERM to the allocation's steps, which would end an agent that is
// starting. So it is ignored, and `ferry watch` drains the node with the true deadline.
protocol::AgentOptions agents_in(const std::string& allocation, const protocol::JobSpec& spec) {
  protocol::AgentOptions agents = spec.agents;
  if (allocation.empty()) return agents;
  agents.allocation = allocation;
  agents.step_options.insert(agents.step_options.end(),
                             {"env", fmt::format("{}={}", member_variable, allocation)});
  if (spec.slurm_signals_every_process)  // see run_beside_batch_script()
    agents.step_options.insert(agents.step_options.end(), {own_executable(), "keep", task_option});
  return agents;
}

bool is_agent_of_member() {
  return !variable(member_variable).empty() &&
         variable(member_variable) == variable("SLURM_JOB_ID");
}

std::vector<std::string> Roster::all_but(std::string_view allocation) const {
  std::vector<std::string> ids = doubles;
  for (const Member& member : members) ids.push_back(member.allocation);
  std::erase(ids, allocation);
  return ids;
}

std::vector<std::string> Roster::waiting() const {
  std::vector<std::string> ids;
  for (const Member& member : members) {
    if (member.node.empty()) ids.push_back(member.allocation);
  }
  return ids;
}

const Member* Roster::holder_of(std::string_view role) const {
  const auto found = std::ranges::find_if(
      members, [&](const Member& member) { return member.role == role && !member.node.empty(); });
  return found != members.end() ? &*found : nullptr;
}

const Member* Roster::find(std::string_view allocation) const {
  const auto found = std::ranges::find(members, allocation, &Member::allocation);
  return found != members.end() ? &*found : nullptr;
}

bool Roster::is_running_out(const Member& member, Instant now) const {
  if (member.is_preempted) return true;
  if (member.node.empty() || member.began == never || member.ends_at >= first_ends_at) return false;
  return member.ends_at - now <
         std::min(timeouts::successor_lead, (member.ends_at - member.began) / 2);
}

// The name comes last, since it may have any character.
Roster parse_roster(std::string_view squeue, const std::string& first) {
  enum Field : std::uint8_t { id, state, nodes, start, end, preemption, reason, name, count };
  const std::string prefix = name_of_member(first, "");
  const auto instant_of = [epoch = Clock::now() - unix_time()](std::string_view seconds) {
    const auto time = parse_number<std::int64_t>(seconds);
    return time && *time > 0 ? epoch + std::chrono::seconds(*time) : never;
  };
  Roster roster;
  for (const std::string_view line : split(squeue, "\n")) {
    const std::vector<std::string_view> fields = fields_in(line);
    if (fields.size() < count) continue;
    if (fields[id] == first) {
      roster.has_first = fields[state] != "PENDING";  // as after a requeue
      roster.is_ending = fields[state] == "COMPLETING";
      roster.is_paused = fields[state] == "SUSPENDED" || fields[state] == "STOPPED";
      roster.first = slurm::parse_nodes(fields[nodes]);
      roster.first_ends_at = instant_of(fields[end]);
    } else if (fields[name].starts_with(prefix) && fields[state] != "COMPLETING") {
      Member& member = roster.members.emplace_back(std::string(fields[id]),
                                                   std::string(fields[name].substr(prefix.size())));
      if (fields[reason] != "None") member.reason = fields[reason];
      if (fields[state] == "PENDING" || fields[state] == "CONFIGURING") continue;
      member.node = fields[nodes];
      member.is_stopped = fields[state] == "STOPPED";
      member.began = instant_of(fields[start]);
      member.ends_at = instant_of(fields[end]);
      member.is_preempted = instant_of(fields[preemption]) != never;
    }
  }
  std::ranges::sort(roster.members, {}, [](const Member& member) {
    return std::pair(member.began, parse_number<std::uint64_t>(member.allocation));
  });
  std::set<std::string> machines = roster.first;
  std::erase_if(roster.members, [&](const Member& member) {
    if (member.node.empty() || machines.insert(member.node).second) return false;
    roster.doubles.push_back(member.allocation);
    return true;
  });
  return roster;
}

Question<Roster> roster_of(const std::string& first) {
  constexpr const char* format =
      "--Format=JobID:0|,State:0|,NodeList:0|,StartTime:0|,EndTime:0|,PreemptTime:0|,Reason:0|,"
      "Name:0|";
  const auto squeue = slurm::command(
      {"squeue", "--all", "--noheader", slurm::user_option(),
       "--states=PENDING,CONFIGURING,RUNNING,SUSPENDED,RESIZING,STOPPED,SIGNALING,COMPLETING",
       format});
  return read_as<Roster>(squeue,
                         [first](std::string_view output) { return parse_roster(output, first); });
}

Result<Roster> read_roster(const std::string& first) {
  return ask(roster_of(first));
}

Result<Roster> await_roster(const std::string& first) {
  return patiently([&] { return read_roster(first); });
}

Result<std::string> request_member(const std::string& first, const Roster& roster,
                                   const std::string& role, Request request, std::size_t peers) {
  request.name = name_of_member(first, role);
  request.may_be_short = !roster.first.contains(role);
  const std::string output = FERRY_TRY(
      submission_of_member(first, roster, std::move(request), peers).and_then(ask<std::string>));
  const auto rows = slurm::rows_of_jobs(output);
  if (rows.empty()) return fail("sbatch names no job: {}", output);
  return std::string(split(rows.back().front(), ";").front());
}

Result<> test_request_for_member(const std::string& first, const Roster& roster, Request request) {
  request.name = name_of_member(first, "");
  request.options.emplace_back("--test-only");
  return patiently([&]() -> Result<> {
    FERRY_TRY(submission_of_member(first, roster, request, 1).and_then(ask<std::string>));
    return {};
  });
}

bool is_held_by_limit(std::string_view reason) {
  return std::ranges::any_of(split("Assoc QOS Partition Max JobHeld Invalid BadConstraints", " "),
                             [&](std::string_view start) { return reason.starts_with(start); });
}

Result<> check_sole_use(const std::string& first, const std::string& machine, Duration since) {
  const std::string output = FERRY_TRY(
      ask(slurm::command({"squeue", "--all", "--noheader", slurm::user_option(), "--states=all",
                          "--Format=JobID:0|,EndTime:0|,NodeList:0|,Name:0|"})));
  for (const std::string_view line : split(output, "\n")) {
    const std::vector<std::string_view> fields = fields_in(line);
    if (fields.size() < 4 || fields[0] == first ||
        fields[3].starts_with(name_of_member(first, "")) ||
        !slurm::parse_nodes(fields[2]).contains(machine))
      continue;
    const auto end = parse_number<std::int64_t>(fields[1]);  // rounded down
    if (!end || std::chrono::seconds(*end + 1) > since)
      return fail("the user's job {} has it too", fields[0]);
  }
  return {};
}

Result<Duration> start_of_sole_stay(const std::string& first, const std::string& allocation,
                                    const std::string& machine) {
  const std::string output = FERRY_TRY(
      ask(slurm::squeue_about(allocation, {"--Format=StartTime:0|,OverSubscribe:0|,NumCPUs:0|"})));
  const std::vector<std::string_view> fields = fields_in(output);
  const auto seconds = fields.size() < 3 ? std::nullopt : parse_number<std::int64_t>(fields[0]);
  if (!seconds) return fail("Slurm does not say when job {} began", allocation);
  const Duration start = std::chrono::seconds(*seconds);
  FERRY_TRY(check_sole_use(first, machine, start));
  if (fields[1] == "NO" &&
      parse_job_facts(FERRY_TRY(ask(slurm::details_of(allocation)))).is_exclusive)
    return start;
  const std::string node = FERRY_TRY(ask(slurm::command({"scontrol", "show", "node", machine})));
  if (allocation != first && std::ranges::count(slurm::values_in(node, "CPUTot"), fields[2]) > 0)
    return start;
  // Another job may have had a part of the machine, and Slurm lists ended jobs only for a while.
  const Duration memory = FERRY_TRY(ask(time_of_ended_jobs_in_queue()));
  if (memory != 0s && unix_time() - start >= memory) return fail("Slurm may have forgotten a job");
  return start;
}

Result<bool> do_others_wait_for(const std::string& first, const std::set<std::string>& nodes) {
  const std::string partitions = FERRY_TRY(ask(
      slurm::command({"sinfo", "--all", "--noheader", "--Node", "--format=%R",
                      "--nodes=" + compress_hostlist(std::vector(nodes.begin(), nodes.end()))})));
  const std::vector<std::string_view> names = split(partitions, " \n");
  const std::string waiting = FERRY_TRY(ask(slurm::command(
      {"squeue", "--all", "--noheader", "--states=PENDING", "--format=%A %j %r",
       fmt::format("--partition={}", fmt::join(std::set(names.begin(), names.end()), ","))})));
  // These reasons keep a job waiting even if nodes are free. A limit on what a user or an account
  // has at one time is none of them, since a shrink makes room below it.
  const auto has_no_use_for_nodes = [](std::string_view reason) {
    return std::ranges::any_of(
        split("Dependency JobHeld held BeginTime JobArray Partition Licenses Invalid "
              "BadConstraints PerJob QOSMin",
              " "),
        [&](std::string_view piece) { return reason.find(piece) != reason.npos; });
  };
  return std::ranges::any_of(slurm::rows_of_jobs(waiting), [&](const auto& words) {
    return words.size() > 2 && !words[1].starts_with(name_of_member(first, "")) &&
           !has_no_use_for_nodes(words.back());
  });
}

Result<> exclude_from(const Member& waiting, std::span<const std::string> nodes) {
  return ask(slurm::order({"scontrol", "update", "JobId=" + waiting.allocation,
                           "ExcNodeList=" + compress_hostlist(nodes)}));
}

Result<> end_allocations(const std::vector<std::string>& allocations) {
  std::vector<std::string> scancel = {"scancel", "--quiet"};
  std::ranges::transform(allocations, std::back_inserter(scancel), slurm::job_argument);
  return allocations.empty() ? Result<>() : ask(slurm::order(scancel));
}

Result<> pause_with_first(const Roster& roster) {
  std::vector<std::string> ids;
  for (const Member& member : roster.members) {
    if (!member.node.empty() && member.is_stopped != roster.is_paused)
      ids.push_back(member.allocation);
  }
  if (ids.empty()) return {};
  ids.insert(ids.begin(), {"scancel", roster.is_paused ? "--signal=STOP" : "--signal=CONT"});
  return ask(slurm::order(ids));
}

Result<> end_members_of(const std::string& first) {
  const std::vector<std::string> members = FERRY_TRY(await_roster(first)).all_but("");
  return patiently([&] { return end_allocations(members); });
}

Result<> end_lingering_steps(const std::string& step_name) {
  const Instant limit = Clock::now() + timeouts::members_poll_interval;
  for (;; std::this_thread::sleep_for(timeouts::rejoin_poll_interval)) {
    const std::string steps = FERRY_TRY(ask(slurm::command(
        {"squeue", "--all", "--noheader", "--steps", slurm::user_option(), "--format=%i %j"})));
    std::vector<std::string> ids;
    for (const auto& words : slurm::rows_of_jobs(steps)) {
      if (words.back() == step_name) ids.emplace_back(words.front());
    }
    if (ids.empty()) return {};
    ids.insert(ids.begin(), {"scancel", "--quiet", "--signal=KILL"});
    if (Clock::now() > limit) return ask(slurm::order(ids));
  }
}

// A job that the script submits inherits the variable.
std::string allocation_of_ferry_sbatch() {
  const std::string id = variable(sbatch_variable);
  return id == variable("SLURM_JOB_ID") ? id : "";
}

}  // namespace ferry::scheduler
