#include "cli/slurm/needed_nodes.h"

#include <sys/utsname.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/text.h"
#include "cli/slurm/query.h"

namespace ferry::cli::slurm {
namespace {

bool is_on(std::string_view value) {
  return value.empty() || value == "set" || value == "yes";
}

std::vector<std::string_view> directives_of(std::string_view script) {
  std::vector<std::string_view> directives;
  for (const std::string_view line : split(script, "\n")) {
    const std::vector<std::string_view> words = split(line, " \t\r");
    if (!words.empty() && !words[0].starts_with('#')) break;  // sbatch stops at the first command
    if (!line.starts_with("#SBATCH")) continue;
    const auto comment = std::ranges::find_if(words.begin() + 1, words.end(),
                                              [](auto word) { return word.starts_with('#'); });
    directives.insert(directives.end(), words.begin() + 1, comment);
  }
  return directives;
}

// Empty if the allocation has no batch script.
std::string find_batch_host() {
  const std::string output = query({"squeue", "--noheader", "--Format=BatchFlag,BatchHost:256",
                                    "--jobs=" + variable("SLURM_JOB_ID")});
  const std::vector<std::string_view> words = split(output, " \n");
  return std::string(words.size() >= 2 && words[0] == "1" ? words[1] : "");
}

// The command line takes precedence over the environment, and that over the script. A script is
// shared among jobs, so it counts only if Slurm's accounting shows the command line of this one.
bool finds_no_kill(bool is_batch_job) {
  const std::string job = variable("SLURM_JOB_ID");
  const char* value = std::getenv(is_batch_job ? "SBATCH_NO_KILL" : "SALLOC_NO_KILL");
  const bool is_asked_for =
      value != nullptr
          ? is_on(value)
          : is_batch_job &&
                script_has_no_kill(query({"scontrol", "write", "batch_script", job, "-"}));
  if (!is_asked_for) return false;
  const std::string line = query({"sacct", "--noheader", "--parsable2", "--allocations",
                                  "--format=SubmitLine", "--jobs=" + job});
  return !may_turn_off_no_kill(line) &&
         (value != nullptr || line.find("sbatch") != std::string::npos);
}

std::string without_domain(const std::string& name) {
  return name.substr(0, name.find('.'));
}

}  // namespace

bool script_has_no_kill(std::string_view script) {
  bool on = false;
  for (const std::string_view word : directives_of(script)) {
    if (word == "hetjob" || word == "packjob") return false;  // each component has its own options
    for (const std::string_view option : {"--no-kill=", "-k"}) {
      if (word.starts_with(option)) on = is_on(word.substr(option.size()));
    }
    if (word == "--no-kill") on = true;
  }
  return on;
}

// Options may be abbreviated or joined, as in --no-k=off and -Qkoff.
bool may_turn_off_no_kill(std::string_view command_line) {
  return std::ranges::any_of(split(command_line, " \n"), [](std::string_view word) {
    if (word.starts_with("--no-k"))
      return word.find('=') != word.npos && !is_on(word.substr(word.find('=') + 1));
    const std::size_t letter = word.find_first_not_of("HOQsvW", 1);
    return word.starts_with('-') && letter != word.npos && word[letter] == 'k' &&
           !is_on(word.substr(letter + 1));
  });
}

void mark_needed_nodes(std::span<protocol::NodeSpec> nodes, bool assume_no_kill) {
  const std::string batch_host = find_batch_host();
  const bool no_kill = assume_no_kill || finds_no_kill(!batch_host.empty());
  // This host has the script too, or salloc's shell. A host file may know it by its own name.
  utsname own{};
  uname(&own);
  const std::set script_hosts{without_domain(batch_host),
                              without_domain(variable("SLURMD_NODENAME")),
                              without_domain(own.nodename)};
  for (protocol::NodeSpec& node : nodes) {
    node.runs_batch_script = script_hosts.contains(without_domain(node.name));
    node.may_lack_no_kill = !no_kill;
  }
}

void warn_of_needed_nodes(std::span<const protocol::NodeSpec> nodes) {
  if (nodes.size() < 2) return;
  if (nodes.front().may_lack_no_kill) {
    return say(
        "no node may lose power, even when drained: Slurm would end the job, as ferry cannot tell "
        "that it has --no-kill; if the job has that option, give --assume-no-kill");
  }
  for (const protocol::NodeSpec& node : nodes) {
    if (node.runs_batch_script)
      say("{} must stay on, even when drained: {}; with salloc on a login node, any node may lose "
          "power: see ferry-run(1)",
          node.name, node.why_it_must_stay_on());
  }
}

}  // namespace ferry::cli::slurm
