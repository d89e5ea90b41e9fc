#include "scheduler/needed_nodes.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "image/proc.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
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

// Every allocation has one, even without a batch script.
struct BatchHost {
  std::string name;
  bool runs_script = false;
  bool manages_steps = false;  // and no other node takes that over if it is lost
  Duration job_age{};
};

Result<BatchHost> find_batch_host() {
  const std::string job = FERRY_TRY(ask(
      slurm::command({"scontrol", "show", "job", slurm::job_argument(variable("SLURM_JOB_ID"))})));
  const auto names = slurm::values_in(job, "BatchHost");
  const auto flags = slurm::values_in(job, "BatchFlag");
  if (names.empty() || flags.empty()) return fail("Slurm names no batch host");
  const auto starts = slurm::values_in(job, "StartTime");
  const auto start = starts.empty() ? std::nullopt : parse_number<std::time_t>(starts.front());
  return BatchHost{std::string(names.front()), flags.front() != "0", slurm::has_step_manager(job),
                   std::chrono::seconds(start ? std::max(std::time(nullptr) - *start, 0L) : 0)};
}

// The nearest of this process's ancestors whose file in /proc has that text.
std::optional<int> find_ancestor(const char* file, std::string_view text) {
  for (int pid = getppid(); pid > 0;) {
    if (('\n' + image::read_proc(pid, file).value_or("")).find(text) != text.npos) return pid;
    const std::string status = image::read_proc(pid, "status").value_or("");
    pid = static_cast<int>(image::leading_number(image::value_after(status, "PPid:")));
  }
  return std::nullopt;
}

// As that process was started. This one may have got the variable only after the allocation was
// made.
std::optional<bool> option_in_environment(int pid, std::string_view name) {
  const std::string environment = image::read_proc(pid, "environ").value_or("");
  const std::string start = fmt::format("{}=", name);
  for (const std::string_view entry : split(environment, {"\0", 1})) {
    if (entry.starts_with(start)) return is_on(entry.substr(start.size()));
  }
  return std::nullopt;
}

bool salloc_has_no_kill(int pid) {
  std::string line = image::read_proc(pid, "cmdline").value_or("");
  std::ranges::replace(line, '\0', ' ');
  return (option_in_environment(pid, "SALLOC_NO_KILL").value_or(false) || turns_on_no_kill(line)) &&
         !may_turn_off_no_kill(line);
}

// Only the script's own shell has the environment of sbatch. Without it, the variable can at most
// speak against the option.
bool sbatch_was_asked_for_no_kill(const std::string& job) {
  if (const auto shell = find_ancestor("cmdline", "/slurm_script")) {
    if (const auto option = option_in_environment(*shell, "SBATCH_NO_KILL")) return *option;
  } else if (!is_on(variable("SBATCH_NO_KILL"))) {
    return false;
  }
  return script_has_no_kill(
      ask(slurm::command({"scontrol", "write", "batch_script", job, "-"})).value_or(""));
}

// In a job's first seconds, sacct succeeds and prints nothing. Without accounting it fails.
Result<std::string> find_submit_line(const std::string& job, Duration job_age) {
  const auto sacct = slurm::command({"sacct", "--noheader", "--parsable2", "--allocations",
                                     "--format=SubmitLine", "--jobs=" + job});
  const Instant limit = Clock::now() + timeouts::slurm_accounting_lag - job_age;
  Result<std::string> line = ask(sacct);
  while (line && line->empty()) {
    std::this_thread::sleep_for(timeouts::slurm_accounting_poll_interval);
    line = ask(sacct);
    if (Clock::now() >= limit) break;
  }
  return line;
}

// The command line takes precedence over the environment, and that over the script. So neither
// counts unless the command line is known, from salloc itself or from Slurm's accounting.
bool finds_no_kill(bool is_batch_job, Duration job_age) {
  if (const auto salloc = is_batch_job ? std::nullopt : find_ancestor("comm", "\nsalloc\n"))
    return salloc_has_no_kill(*salloc);
  const std::string job = variable("SLURM_JOB_ID");
  const char* value = std::getenv("SALLOC_NO_KILL");
  const auto line = find_submit_line(job, job_age);
  if (!line || line->find(is_batch_job ? "sbatch" : "salloc") == line->npos ||
      may_turn_off_no_kill(*line))
    return false;
  if (turns_on_no_kill(*line)) return true;
  return is_batch_job ? sbatch_was_asked_for_no_kill(job) : value != nullptr && is_on(value);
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

// Only the options before the script or command count. A word after an option is its value, unless
// the option takes none.
bool turns_on_no_kill(std::string_view command_line) {
  constexpr std::string_view flags =
      " --bell --contiguous --exclusive --get-user-env --hold --ignore-pbs --immediate "
      "--kill-command --nice --no-bell --no-kill --no-requeue --no-shell --oom-kill-step "
      "--overcommit --oversubscribe --parsable --propagate --quiet --reboot --requeue --resv-ports "
      "--spread-job --stepmgr --use-min-nodes --verbose --wait --x11 ";
  const std::vector<std::string_view> words = split(command_line, " \n");
  if (std::ranges::count(words, ":") > 0) return false;  // each component has its own options
  for (std::size_t index = 1; index < words.size(); ++index) {
    const std::string_view word = words[index];
    if (!word.starts_with('-') || word == "--" || word.starts_with("--wrap")) break;
    const bool is_long = word.starts_with("--");
    const std::size_t letter = is_long ? word.npos : word.find_first_not_of("HOQsvW", 1);
    if (word == "--no-kill" || word.starts_with("--no-kill=") ||
        (letter != word.npos && word[letter] == 'k'))
      return !may_turn_off_no_kill(word);
    const bool takes_next =
        is_long ? word.find('=') == word.npos && flags.find(fmt::format(" {} ", word)) == flags.npos
                : letter == word.size() - 1 && word[letter] != 'I' && word[letter] != 'K';
    if (takes_next) ++index;
  }
  return false;
}

void mark_needed_nodes(std::span<protocol::NodeSpec> nodes, bool assume_no_kill) {
  const BatchHost host = find_batch_host().value_or(BatchHost());
  const std::string batch_host = host.runs_script || host.manages_steps ? host.name : "";
  const bool no_kill = assume_no_kill || finds_no_kill(host.runs_script, host.job_age);
  // This host has the script too, or salloc's shell. A host file may know it by its own name.
  utsname own{};
  uname(&own);
  const std::set script_hosts{without_domain(batch_host),
                              without_domain(variable("SLURMD_NODENAME")),
                              without_domain(own.nodename)};
  for (protocol::NodeSpec& node : nodes) {
    node.runs_batch_script = script_hosts.contains(without_domain(node.name));
    node.manages_steps =
        host.manages_steps && without_domain(host.name) == without_domain(node.name);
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
    if (!node.runs_batch_script) continue;
    say("{} must stay on, even when drained: {}{}", node.name, node.why_it_must_stay_on(),
        node.manages_steps
            ? ""
            : "; with salloc on a login node, any node may lose power: see ferry-run(1)");
  }
}

}  // namespace ferry::scheduler
