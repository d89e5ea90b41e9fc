#include "cli/slurm/query.h"

#include <strings.h>

#include <algorithm>

#include "agent/run_program.h"
#include "base/hostlist.h"
#include "base/text.h"
#include "base/timeouts/commands.h"

namespace ferry::cli::slurm {

Result<std::string> run(std::vector<std::string> command) {
  net::Loop loop;
  Result<std::string> output =
      fail("Slurm gave no answer in {:g} s", to_seconds(timeouts::slurm_query));
  const net::Pending program = agent::run_program(loop, std::move(command), [&](auto outcome) {
    output = std::move(outcome);
    loop.stop();
  });
  net::Timer deadline(loop);
  deadline.after(timeouts::slurm_query, [&] { loop.stop(); });
  loop.run();
  return output;
}

std::string query(std::vector<std::string> command) {
  return run(std::move(command)).value_or("");
}

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

bool in_allocation() {
  return !variable("SLURM_JOB_ID").empty() && !variable("SLURM_JOB_NODELIST").empty();
}

std::string job_argument(const std::string& allocation) {
  const bool names_array =
      allocation == variable("SLURM_JOB_ID") && allocation == variable("SLURM_ARRAY_JOB_ID");
  return names_array ? allocation + "_" + variable("SLURM_ARRAY_TASK_ID") : allocation;
}

bool may_poll_memory() {
  const std::string settings = query({"scontrol", "show", "config"});
  return settings.empty() ||
         std::ranges::any_of(split(settings, " ,\n"), [](std::string_view word) {
           return strcasecmp(std::string(word).c_str(), "OverMemoryKill") == 0;
         });
}

std::vector<std::string_view> values_in(std::string_view output, std::string_view name) {
  std::vector<std::string_view> values;
  for (const std::string_view word : split(output, " \n")) {
    if (word.starts_with(name) && word.substr(name.size()).starts_with('='))
      values.push_back(word.substr(name.size() + 1));
  }
  return values;
}

std::vector<std::string> sinfo_arguments(std::span<const std::string> nodes,
                                         std::string_view field) {
  return {"sinfo",
          "--all",
          "--noheader",
          "--Node",
          "--nodes=" + compress_hostlist(nodes),
          fmt::format("--format=%N {}", field)};
}

std::map<std::string, std::string> parse_sinfo(std::string_view output) {
  std::map<std::string, std::string> fields;
  for (const std::string_view line : split(output, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.size() == 2) fields.emplace(words[0], words[1]);
  }
  return fields;
}

// A sign after the word says more. Those here mean that the node saves power, that some job on it
// is ending, or that it is planned for another job.
bool is_in_service(std::string_view state) {
  state = state.substr(0, state.find_last_not_of("~+-") + 1);
  return state == "allocated" || state == "mixed" || state == "idle" || state == "planned";
}

// With an id that Slurm has forgotten, squeue fails.
std::vector<std::string> nodes_arguments(const std::string& allocation) {
  return {"squeue", "--noheader", "--format=%N", "--states=RUNNING",
          "--jobs=" + job_argument(allocation)};
}

std::set<std::string> parse_nodes(std::string_view output) {
  std::set<std::string> nodes;
  for (const std::string_view line : split(output, "\n")) {
    if (const auto names = expand_hostlist(line)) nodes.insert(names->begin(), names->end());
  }
  return nodes;
}

}  // namespace ferry::cli::slurm
