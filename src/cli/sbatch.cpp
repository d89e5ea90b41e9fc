// ferry sbatch: submits a script so that Slurm can take any one of its nodes.
#include <unistd.h>

#include <filesystem>

#include "base/core_dumps.h"
#include "base/installation.h"
#include "cli/keep/wrapped_script.h"
#include "cli/subcommands.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

struct SbatchArguments {
  scheduler::SubmitLine line;
  std::string script_partition;
};

// The script, and the name that sbatch would give its job.
Result<std::pair<std::string, std::string>> read_script(const scheduler::SubmitLine& line) {
  if (const auto* command = line.find("wrap")) {
    if (!line.operands.empty()) return fail("--wrap cannot go with a script; drop one of them");
    return std::pair("#!/bin/sh\n" + command->value + "\n", "wrap");
  }
  if (line.operands.empty())
    return std::pair(FERRY_TRY(read_to_end(STDIN_FILENO)), scheduler::submit_command);
  const std::filesystem::path path = line.operands.front();
  return std::pair(FERRY_TRY(read_file(path)), path.filename().string());
}

Result<> submit(const SbatchArguments& options) {
  if (own_executable().find_first_of(" \t") != std::string::npos)
    return fail("a job's script cannot start {}, whose path has a space", own_executable());
  const auto [text, name] = FERRY_TRY(read_script(options.line));
  if (!text.starts_with("#!"))
    return fail("this is no batch script: its first line must begin with #! and an interpreter");
  WrappedScript script{.text = text, .has_own_node = !options.script_partition.empty()};
  for (const scheduler::SubmitOption& option : options.line.options) {
    if (!option.is("wrap"))
      script.words.insert(script.words.end(), option.words.begin(), option.words.end());
  }
  const scheduler::SubmitLine all = FERRY_TRY(script.all_options());
  std::vector<std::string> words = script.has_own_node
                                       ? scheduler::words_for_script(all, options.script_partition)
                                       : script.words;
  if (all.find("job-name") == nullptr && scheduler::variable("SBATCH_JOB_NAME").empty())
    words.push_back("--job-name=" + name);
  const Fd file = FERRY_TRY(inherited_file(wrap(script)));
  const rlimit cores = first_core_limit();  // which sbatch passes on to the job
  setrlimit(RLIMIT_CORE, &cores);
  const std::span<const std::string> operands = options.line.operands;
  return tl::unexpected(scheduler::become_submission(std::move(words), file.get(),
                                                     operands.subspan(operands.empty() ? 0 : 1)));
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
