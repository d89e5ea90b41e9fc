#include "scheduler/submission.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/fd.h"
#include "base/installation.h"
#include "base/restart.h"
#include "base/shell_quoting.h"
#include "base/spawn.h"
#include "base/text.h"
#include "scheduler/members.h"
#include "scheduler/slurm/commands.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

// These take no value, or take one only after '='.
constexpr std::string_view submit_flags =
    "consolidate-segments contiguous exclusive external get-user-env help hold ignore-pbs nice "
    "no-kill no-requeue oom-kill-step overcommit oversubscribe parsable propagate quiet reboot "
    "requeue resv-ports spread-job spread-segments stepmgr test-only usage use-min-nodes verbose "
    "version wait";
constexpr std::string_view letters_of_flags = "HhOQsVvW";
constexpr std::string_view names_of_letters =
    "A=account a=array b=begin D=chdir d=dependency e=error H=hold i=input J=job-name M=clusters "
    "o=output Q=quiet t=time V=version v=verbose W=wait x=exclude";

// These say what becomes of the script, and all others what its nodes are like.
constexpr std::string_view options_of_script =
    "array begin chdir clusters comment deadline dependency error export export-file get-user-env "
    "hold input job-name kill-on-invalid-dep mail-type mail-user no-requeue open-mode output "
    "parsable propagate quiet requeue signal test-only time time-min verbose wait wrap";

constexpr std::string_view variables_of_identity =
    "SLURM_ARRAY_ SLURM_CONF SLURM_EXPORT_ENV SLURM_JOBID SLURM_JOB_DEPENDENCY SLURM_JOB_END_TIME "
    "SLURM_JOB_ID SLURM_JOB_NAME SLURM_JOB_START_TIME SLURM_RESTART_COUNT SLURM_STEPMGR "
    "SLURM_SUBMIT_ "
    "SLURM_TASK_PID SLURM_TIME_FORMAT";

bool is_among(const SubmitOption& option, std::string_view names) {
  return std::ranges::any_of(split(names, " "), [&](auto name) { return option.is(name); });
}

std::string name_of_letter(char letter) {
  for (const std::string_view pair : split(names_of_letters, " ")) {
    if (pair.front() == letter) return std::string(pair.substr(2));
  }
  return {'-', letter};
}

// Returns whether the last option's value is the next word.
bool read_letters(const std::string& word, std::vector<SubmitOption>& options) {
  for (std::size_t index = 1; index < word.size(); ++index) {
    const char letter = word[index];
    const bool is_flag = letters_of_flags.find(letter) != letters_of_flags.npos;
    const std::string value = is_flag ? "" : word.substr(index + 1);
    options.push_back({name_of_letter(letter), value, {std::string{'-', letter} + value}});
    if (!is_flag) return value.empty() && letter != 'k';
  }
  return false;
}

// A site's plugins add options. The help lists each, with "=" if it takes a value.
bool is_flag_of_plugin(const std::string& word) {
  static const std::string help = ask(slurm::command({"sbatch", "--help"})).value_or("");
  const std::size_t start = std::min(help.find("provided by plugins"), help.size());
  return std::ranges::count(split(std::string_view(help).substr(start), " [\n"), word) > 0;
}

bool read_long_option(const std::string& word, std::vector<SubmitOption>& options) {
  const std::size_t equals = word.find('=');
  options.push_back(
      {word.substr(2, equals - 2), equals == word.npos ? "" : word.substr(equals + 1), {word}});
  return equals == word.npos && !is_among(options.back(), submit_flags) && !is_flag_of_plugin(word);
}

}  // namespace

// sbatch refuses an abbreviation that fits several options.
bool SubmitOption::is(std::string_view full_name) const {
  return full_name.starts_with(name);
}

const SubmitOption* SubmitLine::find(std::string_view full_name) const {
  const auto found = std::find_if(options.rbegin(), options.rend(),
                                  [&](const SubmitOption& each) { return each.is(full_name); });
  return found != options.rend() ? &*found : nullptr;
}

Result<SubmitLine> parse_submit_line(std::span<const std::string> words) {
  SubmitLine line;
  auto word = words.begin();
  for (; word != words.end() && word->size() > 1 && word->starts_with('-'); ++word) {
    if (*word == "--") {
      ++word;
      break;
    }
    if (!(word->starts_with("--") ? read_long_option : read_letters)(*word, line.options)) continue;
    if (word + 1 == words.end()) return fail("{} needs a value", *word);
    line.options.back().value = line.options.back().words.emplace_back(*++word);
  }
  line.operands.assign(word, words.end());
  if (!line.operands.empty() && (*word == ":" || *word == "hetjob" || *word == "packjob"))
    return fail("a heterogeneous job cannot be split into its nodes; submit it with sbatch");
  return line;
}

bool asks_only_for_text(const SubmitLine& line) {
  return line.find("version") != nullptr || line.find("usage") != nullptr;
}

// A value after ALL may replace one of ferry's, and a login's variables may.
bool exports_all_variables(const SubmitLine& line) {
  std::string list = variable("SBATCH_EXPORT");
  bool has_others = !variable("SBATCH_GET_USER_ENV").empty();
  for (const SubmitOption& option : line.options) {
    if (option.name == "export") list += "," + option.value;
    has_others |= option.name != "export" && is_among(option, "export-file get-user-env");
  }
  const std::vector<std::string_view> names = split(list, ",");
  const auto is_restricted = [](std::string_view name) {
    return name.starts_with("PATH=") || name == "NONE" || name == "NIL";
  };
  const SubmitOption* last = line.find("export");
  const bool has_all = names.empty() || (names.front() == "ALL" &&
                                         (last == nullptr || last->value.starts_with("ALL")));
  return has_all && !has_others && std::ranges::none_of(names, is_restricted);
}

std::string find_script(const std::string& name) {
  if (name.find('/') != name.npos || access(name.c_str(), F_OK) == 0) return name;
  const std::string directories = variable("PATH");
  for (const std::string_view directory : split(directories, ":")) {
    std::string path = fmt::format("{}/{}", directory, name);
    if (access(path.c_str(), R_OK) == 0) return path;
  }
  return name;
}

bool has_foreign_directives(std::string_view script) {
  return std::ranges::any_of(split(script, "\n"), [](std::string_view line) {
    return line.starts_with("#PBS") || line.starts_with("#BSUB");
  });
}

std::vector<std::string> directive_lines(std::string_view script) {
  constexpr std::string_view mark = "#SBATCH";
  std::vector<std::string> lines;
  for (const std::string_view line : split(script, "\n")) {
    const std::vector<std::string_view> words = split(line, " \t\r");
    if (!words.empty() && !words[0].starts_with('#')) break;
    if (line.starts_with(mark)) lines.emplace_back(line.substr(mark.size()));
  }
  return lines;
}

std::vector<std::string> words_for_script(const SubmitLine& line, const std::string& partition) {
  std::vector<std::string> words;
  for (const SubmitOption& option : line.options) {
    if (is_among(option, options_of_script) || is_among(option, "account wckey"))
      words.insert(words.end(), option.words.begin(), option.words.end());
  }
  words.insert(words.end(), {"--partition=" + partition, "--nodes=1", "--ntasks=1"});
  return words;
}

std::vector<std::string> words_for_nodes(const SubmitLine& line, const std::string& scripts_node) {
  std::vector<std::string> words;
  for (const SubmitOption& option : line.options) {
    if (!is_among(option, options_of_script))
      words.insert(words.end(), option.words.begin(), option.words.end());
  }
  const SubmitOption* excluded = line.find("exclude");
  std::string nodes = excluded != nullptr ? excluded->value : "";
  if (nodes.find('/') != nodes.npos) nodes = read_file(nodes).value_or(nodes);
  std::vector<std::string_view> lists = split(nodes, " \t\r\n");
  lists.insert(lists.begin(), scripts_node);
  words.push_back(fmt::format("--exclude={}", fmt::join(lists, ",")));
  return words;
}

std::string signal_option(const SubmitLine& line) {
  const SubmitOption* option = line.find("signal");
  return option != nullptr ? option->value : variable("SBATCH_SIGNAL");
}

// [{R|B}:]SIGNAL[@SECONDS]
std::optional<Warning> parse_warning(std::string_view value) {
  const std::size_t start = value.rfind(':') + 1;
  const std::vector<std::string_view> words = split(value.substr(start), "@");
  if (words.empty()) return std::nullopt;
  const int seconds = words.size() > 1 ? parse_number<int>(words[1]).value_or(0) : 60;
  return Warning{std::string(words[0]), value.find_first_of("Bb") < start,
                 std::chrono::seconds(seconds)};
}

Result<> send_warning(const std::string& allocation, const Warning& warning) {
  std::vector<std::string> scancel = {"scancel", "--signal=" + warning.signal};
  if (warning.is_for_script) scancel.emplace_back("--batch");
  scancel.push_back(slurm::job_argument(allocation));
  return ask(slurm::order(scancel));
}

Error become_submission(std::vector<std::string> words, std::span<const std::string> operands) {
  words.insert(words.begin(), "sbatch");
  if (!operands.empty() && operands.front().starts_with('-')) words.emplace_back("--");
  words.insert(words.end(), operands.begin(), operands.end());
  execvp(words.front().c_str(), pointers_to(words).data());
  return {fmt::format("cannot run sbatch: {}", std::strerror(errno))};
}

std::map<std::string, std::string> variables_of_resources() {
  std::map<std::string, std::string> variables;
  for (const std::string& entry : own_environment()) {
    const auto begins = [&](std::string_view prefix) { return entry.starts_with(prefix); };
    if (begins("SLURM_") && std::ranges::none_of(split(variables_of_identity, " "), begins))
      variables[entry.substr(0, entry.find('='))] = entry.substr(entry.find('=') + 1);
  }
  return variables;
}

void forget_tasks_and_memory() {
  for (const char* name :
       {"SLURM_NTASKS", "SLURM_NPROCS", "SLURM_MEM_PER_NODE", "SLURM_MEM_PER_CPU"})
    unsetenv(name);
}

// It has the name of a member, so that it ends with them.
Result<> submit_probe(const std::string& first, std::vector<std::string> words,
                      const std::string& output) {
  words.insert(words.begin(), "sbatch");
  words.insert(words.end(),
               {"--parsable", "--job-name=" + name_of_member(first, ""), "--time=1", "--chdir=/",
                "--export=ALL", "--output=/dev/null",
                fmt::format("--wrap=exec {} keep --describe-to {}",
                            quoted_for_shell(own_executable()), quoted_for_shell(output))});
  // The user's defaults count, unless they are about the script.
  return ask(slurm::command(words,
                            [](std::string_view name) {
                              constexpr std::string_view of_script =
                                  "SBATCH_ARRAY_INX SBATCH_CLUSTERS SBATCH_ERROR SBATCH_INPUT "
                                  "SBATCH_SIGNAL SBATCH_WAIT";
                              return std::ranges::count(split(of_script, " "), name) == 0;
                            }))
      .map([](const std::string&) {});
}

Result<> requeue(const std::string& allocation) {
  return ask_patiently(slurm::order({"scontrol", "requeue", slurm::job_argument(allocation)}));
}

}  // namespace ferry::scheduler
