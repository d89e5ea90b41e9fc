#include "scheduler/site_steps.h"

#include "base/text.h"
#include "scheduler/slurm/commands.h"

namespace ferry::scheduler {

namespace {

bool has_no_slurm(const Error& error) {
  return lacks_commands(error) ||
         error.message.find("establish a configuration source") != std::string::npos;
}

}  // namespace

Result<std::set<uid_t>> users_with_unlisted_steps() {
  std::set<uid_t> users;
  const Result<std::string> settings = ask(slurm::command({"scontrol", "show", "config"}));
  if (!settings && has_no_slurm(settings.error())) return users;
  if (FERRY_TRY(settings).find("enable_stepmgr") == std::string::npos) return users;
  const std::string jobs = FERRY_TRY(ask(slurm::command(
      {"squeue", "--all", "--noheader", "--states=RUNNING,SUSPENDED", "--format=%A %U"})));
  for (const auto& words : slurm::rows_of_jobs(jobs)) {
    if (const auto user = parse_number<uid_t>(words.back())) users.insert(*user);
  }
  return users;
}

Question<std::vector<SiteStep>> steps_of_all_users() {
  const auto parse = [](std::string_view output) {
    std::vector<SiteStep> steps;
    for (const auto& words : slurm::rows_of_jobs(output)) {
      constexpr std::string_view prefix = "ferry-";
      if (words.size() != 4 || !words[3].starts_with(prefix)) continue;
      const std::string_view job = words[3].substr(prefix.size());
      const auto allocation =
          parse_number<std::uint32_t>(words[0].substr(0, words[0].find_first_of("._+")));
      const auto user = parse_number<uid_t>(words[1]);
      if (allocation && user && parse_number<std::uint64_t>(job, 16))
        steps.push_back({*allocation, *user, std::string(job), slurm::parse_nodes(words[2])});
    }
    return steps;
  };
  const auto squeue =
      slurm::command({"squeue", "--all", "--noheader", "--steps", "--format=%i %U %N %j"});
  return [=](net::Loop& loop, Hear<std::vector<SiteStep>> hear) {
    return squeue(loop, [parse, hear = std::move(hear)](const Result<std::string>& answer) {
      if (!answer && has_no_slurm(answer.error())) return hear({});
      hear(answer.map(parse));
    });
  };
}

}  // namespace ferry::scheduler
