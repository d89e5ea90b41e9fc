#include "scheduler/slurm/commands.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/hostlist.h"
#include "base/text.h"
#include "scheduler/variables.h"

namespace ferry::scheduler::slurm {

namespace {

// A default such as SQUEUE_PARTITION would hide the job from the command, and SBATCH_WAIT would
// hold up a request. A site may demand a key for its accounts.
bool is_users_default(std::string_view name) {
  return name != "SBATCH_WCKEY" &&
         std::ranges::any_of(split("SQUEUE_ SINFO_ SCANCEL_ SCONTROL_ SBATCH_ SLURM_HOSTFILE", " "),
                             [&](std::string_view prefix) { return name.starts_with(prefix); });
}

}  // namespace

Question<std::string> command(const std::vector<std::string>& arguments,
                              bool (*keeps)(std::string_view name)) {
  std::vector<std::string> line = {"env"};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (is_users_default(name) && (keeps == nullptr || !keeps(name)))
      line.push_back(fmt::format("--unset={}", name));
  }
  // When a job shrinks, scontrol leaves two scripts in its working directory, if it can write
  // there.
  if (arguments.at(1) == "update") line.emplace_back("--chdir=/proc");
  line.emplace_back("SLURM_TIME_FORMAT=%s");
  line.insert(line.end(), arguments.begin(), arguments.end());
  return with_deadline(output_of(std::move(line)));
}

Question<> order(const std::vector<std::string>& arguments) {
  return read_as<void>(command(arguments), [](std::string_view) { return Result<>(); });
}

// squeue fails alike for an id that Slurm has forgotten, and when the controller is out of reach.
// The list of all jobs tells the two apart.
Question<std::string> squeue_about(const std::string& allocation,
                                   std::vector<std::string> options) {
  options.insert(options.begin(),
                 {"squeue", "--all", "--noheader", "--jobs=" + job_argument(allocation)});
  return follow_up(command(options), [allocation](const Result<std::string>& answer) {
    if (answer) return Question<std::string>();
    return read_as<std::string>(
        command({"squeue", "--all", "--noheader", "--states=all", "--format=%A"}),
        [=](std::string_view ids) {
          return std::ranges::count(split(ids, "\n"), allocation) > 0 ? answer : std::string();
        });
  });
}

Question<std::string> description_of(const std::string& allocation) {
  return follow_up(squeue_about(allocation, {"--states=RUNNING,SUSPENDED", "--format=%A"}),
                   [allocation](const Result<std::string>& row) {
                     if (!row || rows_of_jobs(*row).empty()) return Question<std::string>();
                     return command({"scontrol", "show", "job", job_argument(allocation)});
                   });
}

Question<std::string> details_of(const std::string& allocation) {
  return command({"scontrol", "show", "job", job_argument(allocation), "--details"});
}

std::string job_argument(const std::string& allocation) {
  const bool names_array =
      allocation == variable("SLURM_JOB_ID") && allocation == variable("SLURM_ARRAY_JOB_ID");
  return names_array ? allocation + "_" + variable("SLURM_ARRAY_TASK_ID") : allocation;
}

std::string user_option() {
  return fmt::format("--user={}", getuid());
}

std::vector<std::string_view> values_in(std::string_view output, std::string_view name) {
  std::vector<std::string_view> values;
  for (const std::string_view word : split(output, " \n")) {
    if (word.starts_with(name) && word.substr(name.size()).starts_with('='))
      values.push_back(word.substr(name.size() + 1));
  }
  return values;
}

std::string_view setting_in(std::string_view settings, std::string_view name) {
  for (const std::string_view line : split(settings, "\n")) {
    const std::vector<std::string_view> words = split(line, " =");
    if (words.size() >= 2 && words[0] == name) return words[1];
  }
  return {};
}

std::string value_of_option(std::span<const std::string> options, std::string_view start) {
  std::string value;
  for (const std::string& option : options) {
    if (option.starts_with(start)) value = option.substr(start.size());
  }
  return value;
}

std::vector<std::vector<std::string_view>> rows_of_jobs(std::string_view output) {
  std::vector<std::vector<std::string_view>> rows;
  for (const std::string_view line : split(output, "\n")) {
    if (line.front() >= '0' && line.front() <= '9') rows.push_back(split(line, " "));
  }
  return rows;
}

std::set<std::string> parse_nodes(std::string_view list) {
  const auto names = expand_hostlist(list).value_or(std::vector<std::string>());
  return {names.begin(), names.end()};
}

bool has_step_manager(std::string_view job) {
  return std::ranges::count(values_in(job, "StepMgrEnabled"), "Yes") > 0;
}

}  // namespace ferry::scheduler::slurm
