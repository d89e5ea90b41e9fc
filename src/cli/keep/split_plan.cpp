#include "cli/keep/split_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"

namespace ferry::cli {
namespace {

constexpr std::string_view launchers = "mpirun mpiexec mpiexec.hydra srun";

bool is_one_of(std::string_view word, std::string_view names) {
  return std::ranges::count(split(names, " "), word) > 0;
}

struct ScriptLine {
  std::string_view text;
  std::vector<std::string_view> words = split(text, " \t\r;|&()`'\"=,[]");

  bool names(std::string_view commands) const {
    return std::ranges::any_of(words, [&](auto word) { return is_one_of(word, commands); });
  }

  bool contains(std::string_view pieces) const {
    return std::ranges::any_of(split(pieces, " "),
                               [&](auto piece) { return text.find(piece) != text.npos; });
  }
};

std::vector<ScriptLine> commands_in(std::string_view script) {
  std::vector<ScriptLine> lines;
  for (const std::string_view text : split(script, "\n")) {
    ScriptLine line{text.substr(0, text.find(" #"))};
    if (!line.words.empty() && line.words.front().starts_with('#')) continue;
    lines.push_back(std::move(line));
  }
  return lines;
}

bool has_launch(const ScriptLine& line) {
  return line.names(launchers) || line.names("ferry");
}

// A function or a subshell does not inherit the trap that keeps the stand-ins first in bash.
bool changes_path_for_launch_in_block(std::span<const ScriptLine> lines) {
  std::ptrdiff_t depth = 0;
  bool is_changed = false;
  for (const ScriptLine& line : lines) {
    const auto count = [&](char bracket) { return std::ranges::count(line.text, bracket); };
    const std::ptrdiff_t opened = count('{') + count('(');
    is_changed |= (depth > 0 || opened > 0) && line.names("module PATH");
    if (is_changed && has_launch(line)) return true;
    depth = std::max<std::ptrdiff_t>(depth + opened - count('}') - count(')'), 0);
    is_changed &= depth > 0;
  }
  return false;
}

std::optional<std::string_view> find_other_launcher(const ScriptLine& line,
                                                    const std::set<std::string>& others) {
  constexpr std::string_view without_stand_in =
      "mpirun.openmpi mpirun.mpich mpiexec.openmpi mpiexec.mpich orterun prterun mpirun_rsh ibrun";
  for (const std::string_view word : line.words) {
    const std::string_view name = word.substr(word.rfind('/') + 1);
    const bool bypasses = name != word || others.contains(std::string(name));
    if (is_one_of(name, without_stand_in) || (bypasses && is_one_of(name, launchers))) return word;
  }
  return std::nullopt;
}

// Only in bash do the stand-ins stay first on PATH.
const char* find_need_after_launch(const ScriptLine& line, bool is_bash) {
  if (!is_bash && line.names("module PATH")) return "changes its PATH after a launch";
  if (line.names("squeue scontrol sacct") && line.contains("%D %N %C NumNodes NumCPUs NodeList"))
    return "asks Slurm for the job's size after a launch";
  if (line.names("srun") && line.contains("%t %n %N %J %s"))
    return "has a step with files of its own";
  return nullptr;
}

const char* find_risk_to_nodes(const SplitFacts& facts) {
  const std::size_t members = facts.job.nodes.size() - 1;
  if (facts.do_others_wait || facts.has_waited_in_vain) return "other jobs wait for nodes";
  if (facts.site.hides_jobs) return "Slurm does not show whether other jobs wait for nodes";
  if (!facts.job.can_be_requeued) return "it could not be requeued if others got its nodes";
  if (facts.has_node_out_of_service) return "Slurm would not give one of its nodes again";
  if (facts.limits.more_jobs && *facts.limits.more_jobs < members)
    return "the user may not run a job on each node";
  if (facts.limits.more_submissions && *facts.limits.more_submissions < 2 * members)
    return "a job on each node would take over half of the jobs that the user may still submit";
  if (facts.site.has_prolog || facts.site.has_epilog || facts.site.has_private_directories)
    return "the site prepares or cleans the nodes for each job";
  if (facts.site.suspends_jobs) return "Slurm may suspend one node, while the job's time runs on";
  return nullptr;
}

}  // namespace

std::optional<std::string> find_bypass_in_script(std::string_view script,
                                                 const std::set<std::string>& other_launchers) {
  const bool is_bash = ScriptLine{script.substr(0, script.find('\n'))}.contains("bash");
  bool has_launched = false;
  const std::vector<ScriptLine> lines = commands_in(script);
  if (std::ranges::count_if(lines, has_launch) > 1 && changes_path_for_launch_in_block(lines))
    return "the script changes its PATH for a launch in a function or a subshell";
  for (const ScriptLine& line : lines) {
    if (const auto word = find_other_launcher(line, other_launchers))
      return fmt::format("the script runs {}, which is not ferry's", *word);
    if (const char* need = has_launched ? find_need_after_launch(line, is_bash) : nullptr)
      return fmt::format("the script {}", need);
    has_launched |= has_launch(line);
  }
  return std::nullopt;
}

std::optional<std::string> find_reason_to_stay_whole(const SplitFacts& facts) {
  const scheduler::JobFacts& job = facts.job;
  if (job.is_heterogeneous) return "it is heterogeneous";
  if (job.nodes != facts.listed_nodes)
    return "$SLURM_JOB_NODELIST does not list the nodes that it has";
  if (job.nodes.size() == 1) return std::nullopt;
  if (job.is_of_array) return scheduler::why_arrays_stay_whole;
  if (job.is_exclusive)
    return "it is exclusive, and Slurm miscounts a node that such a job gives up";
  if (job.is_preempted) return "its preemption has begun";
  if (job.has_unequal_nodes) return "its nodes have unequal GPUs or other resources";
  if (facts.has_other_steps) return "another step runs on its nodes";
  if (const char* risk = find_risk_to_nodes(facts)) return risk;
  return find_bypass_in_script(facts.script, facts.other_launchers);
}

}  // namespace ferry::cli
