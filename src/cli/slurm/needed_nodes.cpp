#include "cli/slurm/needed_nodes.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/text.h"
#include "cli/slurm/query.h"
#include "image/proc.h"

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
                                    "--jobs=" + job_argument(variable("SLURM_JOB_ID"))});
  const std::vector<std::string_view> words = split(output, " \n");
  return std::string(words.size() >= 2 && words[0] == "1" ? words[1] : "");
}

// The nearest salloc among this process's ancestors.
std::optional<int> find_salloc() {
  for (int pid = getppid(); pid > 0;) {
    if (image::read_proc(pid, "comm") == "salloc\n") return pid;
    const std::string status = image::read_proc(pid, "status").value_or("");
    pid = static_cast<int>(image::leading_number(image::value_after(status, "PPid:")));
  }
  return std::nullopt;
}

// This process may have got the variable only after the allocation was made.
bool salloc_has_no_kill(int pid) {
  std::string line = image::read_proc(pid, "cmdline").value_or("");
  std::ranges::replace(line, '\0', ' ');
  const std::string environment = image::read_proc(pid, "environ").value_or("");
  const auto sets_it = [](std::string_view entry) {
    constexpr std::string_view name = "SALLOC_NO_KILL=";
    return entry.starts_with(name) && is_on(entry.substr(name.size()));
  };
  return std::ranges::any_of(split(environment, {"\0", 1}), sets_it) && !may_turn_off_no_kill(line);
}

// The command line takes precedence over the environment, and that over the script. So neither
// counts unless the command line is known, from salloc itself or from Slurm's accounting.
bool finds_no_kill(bool is_batch_job) {
  if (const auto salloc = is_batch_job ? std::nullopt : find_salloc())
    return salloc_has_no_kill(*salloc);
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
  return line.find(is_batch_job ? "sbatch" : "salloc") != line.npos && !may_turn_off_no_kill(line);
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
