// ferry sbatch: submits a script so that Slurm can take any one of its nodes.
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/core_dumps.h"
#include "base/installation.h"
#include "base/log.h"
#include "cli/keep/split_plan.h"
#include "cli/keep/wrapped_script.h"
#include "cli/script/script_environment.h"
#include "cli/subcommands.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

struct SbatchArguments {
  scheduler::SubmitLine line;
  std::string script_partition;
};

struct Script {
  std::string text;
  std::string name;         // that sbatch would give its job
  bool is_used_up = false;  // it came through a pipe, so sbatch cannot read it again
};

Result<Script> read_script(const scheduler::SubmitLine& line) {
  if (const auto* command = line.find("wrap")) {
    if (!line.operands.empty()) return fail("--wrap cannot go with a script; drop one of them");
    return Script{"#!/bin/sh\n" + command->value + "\n", "wrap"};
  }
  if (line.operands.empty())
    return Script{FERRY_TRY(read_to_end(STDIN_FILENO)), scheduler::submit_command, true};
  const std::filesystem::path path = scheduler::find_script(line.operands.front());
  std::error_code unknown;
  return Script{FERRY_TRY(read_file(path)), path.filename(), !is_regular_file(path, unknown)};
}

std::vector<std::string> words_of(const scheduler::SubmitLine& line) {
  std::vector<std::string> words;
  for (const scheduler::SubmitOption& option : line.options)
    words.insert(words.end(), option.words.begin(), option.words.end());
  return words;
}

Result<> become_sbatch(std::vector<std::string> words, std::span<const std::string> operands) {
  const rlimit cores = first_core_limit();  // which sbatch passes on to the job
  setrlimit(RLIMIT_CORE, &cores);
  return tl::unexpected(scheduler::become_submission(std::move(words), operands));
}

// sbatch gets this text in place of the user's file.
Result<> submit_text(std::vector<std::string> words, const scheduler::SubmitLine& all,
                     const Script& script, std::string_view text) {
  if (all.find("job-name") == nullptr && scheduler::variable("SBATCH_JOB_NAME").empty())
    words.push_back("--job-name=" + script.name);
  const Fd file = FERRY_TRY(inherited_file(text));
  std::vector<std::string> operands = all.operands;
  operands.resize(std::max<std::size_t>(operands.size(), 1));
  operands.front() = fmt::format("/dev/fd/{}", file.get());
  return become_sbatch(std::move(words), operands);
}

// Its nodes are requested from the options that ferry has read, so it must have read them all.
Result<> check_script_with_own_node(const Script& script, const scheduler::SubmitLine& all) {
  if (scheduler::has_foreign_directives(script.text) && all.find("ignore-pbs") == nullptr)
    return fail("--script-partition reads no #PBS or #BSUB lines; write them as #SBATCH lines");
  if (const auto bypass = find_bypass_in_script(script.text, {}))
    say("{}; with --script-partition only ferry's launchers reach the job's nodes", *bypass);
  return {};
}

Result<> submit(const SbatchArguments& options) {
  scheduler::SubmitLine line = options.line;
  if (scheduler::asks_only_for_text(line)) return become_sbatch(words_of(line), {});
  const Script script = FERRY_TRY(read_script(line));
  if (!script.text.starts_with("#!"))
    return fail("this is no batch script: its first line must begin with #! and an interpreter");
  std::erase_if(line.options, [](const auto& option) { return option.is("wrap"); });
  const WrappedScript wrapped{script.text, words_of(line), !options.script_partition.empty()};
  scheduler::SubmitLine all = FERRY_TRY(wrapped.all_options());
  all.operands = line.operands;
  if (!wrapped.has_own_node && scheduler::exports_all_variables(all)) {
    set_variables_of_script(scheduler::signal_option(line));
    return script.is_used_up ? submit_text(wrapped.words, all, script, script.text)
                             : become_sbatch(words_of(options.line), line.operands);
  }
  if (own_executable().find_first_of(" \t") != std::string::npos)
    return fail("a job's script cannot start {}, whose path has a space", own_executable());
  if (!wrapped.has_own_node) return submit_text(wrapped.words, all, script, wrap(wrapped));
  FERRY_TRY(check_script_with_own_node(script, all));
  return submit_text(scheduler::words_for_script(all, options.script_partition), all, script,
                     wrap(wrapped));
}

// Leaves ferry's own options to the parser.
Result<Syntax::Words> take_line(SbatchArguments& options, const Syntax::Words& words) {
  options.line = FERRY_TRY(scheduler::parse_submit_line(words));
  Syntax::Words own;
  std::erase_if(options.line.options, [&](const scheduler::SubmitOption& option) {
    if (option.name != "script-partition" && option.name != "help" && option.name != "-h")
      return false;
    own.insert(own.end(), option.words.begin(), option.words.end());
    return true;
  });
  return own;
}

}  // namespace

Action declare_sbatch(Syntax& syntax) {
  const auto options = std::make_shared<SbatchArguments>();
  syntax.filter(
      [options](const Syntax::Words& words, const auto&) { return take_line(*options, words); },
      "The script and its arguments. Any option of sbatch may come before it");
  // Lets Slurm take the first node too; no gain in speed. Off, since only the site knows a
  // partition that is never preempted, and the script then sees no node's local files. See
  // journal/the-scripts-node.md.
  syntax.option("--script-partition", "NAME", options->script_partition,
                "Run the script on one CPU of this partition, and not on the job's first node");
  return [options]() -> Result<int> { return give_up(exit_failure, submit(*options).error()); };
}

}  // namespace ferry::cli
