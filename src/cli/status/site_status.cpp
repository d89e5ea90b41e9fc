// Root reads nobody's files or keys. It runs this command as each user, who is asked only for the
// summary below, and it trusts none of the answers.
#include "cli/status/site_status.h"

#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "agent/kept_release.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/json.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "cli/command_line.h"
#include "cli/host/host_orders.h"
#include "cli/other_release.h"
#include "cli/status/inquiry.h"
#include "cli/status/status_format.h"
#include "image/proc.h"
#include "net/run_program.h"
#include "scheduler/site_steps.h"

namespace ferry::cli {
namespace {

constexpr std::size_t inquiries_at_once_max = 32;

// By the agents' last reports. Only a dry run makes every check.
std::string why_no_drain(const Json& status, const Json& node, bool borrows) {
  if (node.at("state") == "lost") return "it does not answer";
  for (const Json& rank : node.at("ranks")) {
    const std::string obstacle = status.at("ranks").at(rank.get<std::size_t>()).at("obstacle");
    if (!obstacle.empty()) return "a rank cannot move: " + obstacle;
  }
  if (borrows) return "";
  std::size_t room = 0;
  for (const Json& other : status.at("nodes")) {
    if (&other != &node && (other.at("state") == "active" || other.at("state") == "spare"))
      room += other.at("free_slots").get<std::size_t>();
  }
  if (room < node.at("ranks").size() || node.at("fits_only_if_parted") == true)
    return "the job's other nodes have no room for its ranks";
  return "";
}

Json summarize_job(Contact contact) {
  const auto overview = inquire_and_update(contact);
  Json job = {{"job", contact.name}, {"id", agent::format_job_id(contact.credentials.job)},
              {"state", "unknown"},  {"slurm_ids", Json::array()},
              {"rank_count", 0},     {"nodes", Json::array()}};
  if (!overview) return is_over(contact) ? Json() : job;
  const Json status = Json::parse(status_json(contact, *overview));
  std::set<std::uint32_t> allocations;
  for (const protocol::NodeStatus& node : overview->nodes) {
    if (node.in_touch && node.report.allocation != 0) allocations.insert(node.report.allocation);
  }
  job.update({{"state", status.at("state")},
              {"slurm_ids", allocations},
              {"rank_count", status.at("ranks").size()}});
  const Result<protocol::JobSpec> spec = fetch_spec(contact);
  for (const Json& node : status.at("nodes")) {
    const std::string obstacle = why_no_drain(status, node, spec && spec->rejoin_config.borrows);
    job["nodes"].push_back({{"name", node.at("name")},
                            {"state", node.at("state")},
                            {"rank_count", node.at("ranks").size()},
                            {"drainable", obstacle.empty()},
                            {"obstacle", obstacle},
                            {"must_stay_on", node.at("must_stay_on")},
                            {"drain_seconds", node.at("drain_seconds")}});
  }
  return job;
}

// Warnings may come before an answer's one line.
Json parse_answer(const std::string& answer) {
  return Json::parse(answer.substr(answer.rfind('\n') + 1));
}

// Null if that release cannot be run, or does not list the job.
Json summarize_in_own_release(const Contact& contact) try {
  const std::string id = agent::format_job_id(contact.credentials.job);
  net::Loop loop;
  const Result<std::string> answer = await<std::string>(loop, [&](auto done) {
    return net::run_program(loop, {own_executable(), "status", "--own-jobs", "--job", id}, done);
  });
  for (const Json& job : parse_answer(answer.value_or("[]"))) {
    if (job.at("id") == id) return job;
  }
  return {};
} catch (const Json::exception&) {
  return {};
}

Json own_jobs(const std::vector<Contact>& contacts) {
  Json jobs = Json::array();
  for (const Contact& contact : contacts) {
    Json job = is_of_other_release(contact) ? summarize_in_own_release(contact) : Json();
    if (job.is_null()) job = summarize_job(with_key(contact).value_or(contact));
    if (!job.is_null()) jobs.push_back(std::move(job));
  }
  return jobs;
}

// With each user, a setting of FERRY_HOME or HOME. An empty one stands for the account's home.
using Homes = std::set<std::pair<uid_t, std::string>>;

// A launcher, an agent or a watch on this host shows its user's $FERRY_HOME.
void add_homes_of_processes(Homes& homes) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const int pid = parse_number<int>(entry.path().filename().string()).value_or(0);
    if (pid == 0 || pid == getpid() || image::read_proc(pid, "comm") != "ferry\n") continue;
    const std::string status = image::read_proc(pid, "status").value_or("");
    const std::string variables = image::read_proc(pid, "environ").value_or("");
    std::string home;
    for (const std::string_view variable : split(variables, {"\0", 1})) {
      if (variable.starts_with("HOME=") && home.empty()) home = variable;
      if (!variable.starts_with("FERRY_HOME=") || variable == "FERRY_HOME=") continue;
      const std::filesystem::path base =
          image::read_link(image::proc_path(pid, "cwd")).value_or("/");
      home = "FERRY_HOME=" + (base / variable.substr(sizeof "FERRY_HOME")).string();
    }
    if (!status.empty())
      homes.emplace(image::leading_number(image::value_after(status, "Uid:")), home);
  }
}

// Without a terminal, so that the user cannot type into root's.
std::vector<std::string> command_as(uid_t user, const std::string& home) {
  const passwd* const account = getpwuid(user);
  const std::string usual = fmt::format("HOME={}", account != nullptr ? account->pw_dir : "");
  return {"setsid",
          "--wait",
          "env",
          "--ignore-environment",
          "--chdir=/",
          "setpriv",
          fmt::format("--reuid={}", user),
          fmt::format("--regid={}", account != nullptr ? account->pw_gid : user),
          account != nullptr ? "--init-groups" : "--clear-groups",
          "env",
          home.empty() ? usual : home,
          own_executable(),
          "status",
          "--own-jobs"};
}

using Answers = std::vector<std::pair<uid_t, Result<std::string>>>;

Answers ask_users(Homes homes) {
  net::Loop loop;
  Answers answers;
  std::map<std::size_t, std::pair<net::Pending, std::unique_ptr<net::Timer>>> running;
  const auto finish = [&](std::size_t index, Result<std::string> answer) {
    answers[index].second = std::move(answer);
    loop.stop();
    running.erase(index);
  };
  while (!homes.empty() || !running.empty()) {
    while (!homes.empty() && running.size() < inquiries_at_once_max) {
      const auto [user, home] = homes.extract(homes.begin()).value();
      const std::size_t index = answers.size();
      answers.emplace_back(user, "");
      auto& [program, limit] = running[index];
      program = net::run_program(loop, command_as(user, home), std::bind_front(finish, index));
      limit = std::make_unique<net::Timer>(loop);
      limit->after(timeouts::jobs_of_one_user,
                   [=] { finish(index, fail("no answer came in time")); });
    }
    loop.run();
  }
  return answers;
}

std::string name_of_user(uid_t user) {
  const passwd* const account = getpwuid(user);
  return account != nullptr ? account->pw_name : std::to_string(user);
}

std::string lines_of_job(const Json& job) {
  const auto text_of = [](const Json& value) { return escaped(value.get<std::string>()); };
  const auto ids = job.at("slurm_ids").get<std::vector<std::uint32_t>>();
  std::string text = fmt::format(
      "{}  {} ({})  {}{}, {} ranks\n", text_of(job.at("user")), text_of(job.at("job")),
      text_of(job.at("id")), ids.empty() ? "" : fmt::format("Slurm job {}  ", fmt::join(ids, ",")),
      text_of(job.at("state")), job.at("rank_count").get<std::uint32_t>());
  std::map<std::string, std::vector<std::string>> names_by_verdict;
  for (const Json& node : job.at("nodes")) {
    const std::string state = text_of(node.at("state"));
    const std::string duty = text_of(node.at("must_stay_on"));
    std::string verdict = state == "drained"             ? state
                          : node.at("drainable") == true ? state + ", can be drained"
                                                         : state + ", cannot be drained: ";
    verdict += text_of(node.at("obstacle")) + (duty.empty() ? "" : "; must stay on: " + duty);
    names_by_verdict[verdict].push_back(text_of(node.at("name")));
  }
  for (const auto& [verdict, names] : names_by_verdict)
    text += fmt::format("  {}: {}\n", compress_hostlist(names), verdict);
  return text;
}

class SiteJobs {
 public:
  void add(uid_t user, const Json& list) {
    for (Json job : list) {
      job["user"] = name_of_user(user);
      job["uid"] = user;
      const std::string lines = lines_of_job(job);  // throws for a job that is none
      if (!known_.emplace(user, job.at("id")).second) continue;
      text_ += lines;
      jobs_.push_back(std::move(job));
    }
  }

  void add_answer(uid_t user, const Result<std::string>& answer) {
    try {
      if (answer) return add(user, parse_answer(*answer));
    } catch (const Json::exception&) {
      failures_.push_back(fmt::format("the jobs of {} gave no sound answer", name_of_user(user)));
      return;
    }
    failures_.push_back(fmt::format("cannot ask the jobs of {}: {}", name_of_user(user),
                                    escaped(answer.error().message)));
  }

  void add_if_unknown(const scheduler::SiteStep& step) {
    if (known_.contains({step.user, step.job})) return;
    Json nodes = Json::array();
    for (const std::string& name : step.nodes) {
      nodes.push_back({{"name", name},
                       {"state", "unknown"},
                       {"drainable", false},
                       {"obstacle", "the job is not in ~/.ferry; ask `ferry status --here` there"},
                       {"must_stay_on", ""}});
    }
    add(step.user, Json::array({{{"job", ""},
                                 {"id", step.job},
                                 {"state", "unknown"},
                                 {"slurm_ids", Json::array({step.allocation})},
                                 {"rank_count", 0},
                                 {"nodes", nodes}}}));
  }

  Result<int> print(bool json) const {
    const std::string errors = fmt::to_string(fmt::join(failures_, "; "));
    const std::string text = json ? to_line({{"jobs", jobs_}, {"error", errors}})
                             : jobs_.empty() && errors.empty() ? "no job is running\n"
                                                               : text_;
    FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(text)));
    for (const std::string& failure : failures_) say("{}", failure);
    return failures_.empty() ? 0 : exit_failure;
  }

  void add_failure(std::string failure) { failures_.push_back(std::move(failure)); }

 private:
  Json jobs_ = Json::array();
  std::string text_;
  std::set<std::pair<uid_t, std::string>> known_;
  std::vector<std::string> failures_;
};

}  // namespace

Result<int> print_own_jobs(const std::string& only_id) {
  std::vector<Contact> contacts = agent::read_contacts();
  if (!only_id.empty()) {
    std::erase_if(contacts, [&](const Contact& contact) {
      return agent::format_job_id(contact.credentials.job) != only_id;
    });
    for (const Contact& contact : contacts) FERRY_TRY(agent::switch_to_release(contact.release));
  }
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(to_line(own_jobs(contacts)))));
  return 0;
}

Result<int> show_site_status(bool json) {
  SiteJobs jobs;
  jobs.add(geteuid(), own_jobs(agent::read_contacts()));
  if (geteuid() != 0) return jobs.print(json);
  const auto steps = scheduler::ask(scheduler::steps_of_all_users());
  if (!steps) jobs.add_failure("Slurm does not list its jobs: " + steps.error().message);
  const auto listed = steps.value_or(std::vector<scheduler::SiteStep>());
  Homes homes;
  for (const scheduler::SiteStep& step : listed) homes.emplace(step.user, "");
  if (steps) {
    const auto users = scheduler::users_with_unlisted_steps();
    if (!users) jobs.add_failure("Slurm does not list its jobs: " + users.error().message);
    for (const uid_t user : users.value_or(std::set<uid_t>())) homes.emplace(user, "");
  }
  add_homes_of_processes(homes);
  for (const auto& [user, answer] : ask_users(std::move(homes))) jobs.add_answer(user, answer);
  for (const scheduler::SiteStep& step : listed) jobs.add_if_unknown(step);
  return jobs.print(json);
}

}  // namespace ferry::cli
