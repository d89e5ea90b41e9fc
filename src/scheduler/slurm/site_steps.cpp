#include "scheduler/site_steps.h"

#include "base/text.h"
#include "scheduler/slurm/commands.h"

namespace ferry::scheduler {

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
      const bool has_no_slurm =
          !answer &&
          (lacks_commands(answer.error()) ||
           answer.error().message.find("establish a configuration source") != std::string::npos);
      has_no_slurm ? hear({}) : hear(answer.map(parse));
    });
  };
}

}  // namespace ferry::scheduler
