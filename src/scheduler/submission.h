// A line of sbatch and its script, as far as `ferry sbatch` must understand them. The scheduler
// judges the options.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace ferry::scheduler {

// ferry's command has this name too, and so has a job whose script came on standard input.
constexpr const char* submit_command = "sbatch";

struct SubmitOption {
  std::string name;  // the long one without dashes, as far as the user has spelt it out
  std::string value;
  std::vector<std::string> words;  // as they were written

  bool is(std::string_view full_name) const;
};

struct SubmitLine {
  std::vector<SubmitOption> options;
  std::vector<std::string> operands;  // the script, and its arguments

  const SubmitOption* find(std::string_view full_name) const;  // the last counts
};
Result<SubmitLine> parse_submit_line(std::span<const std::string> words);

bool asks_only_for_text(const SubmitLine& line);  // such as --version
bool exports_all_variables(const SubmitLine& line);

// sbatch looks for its script in the working directory, and then on PATH.
std::string find_script(const std::string& name);

// Whether the script has lines of PBS or LSF, which sbatch reads too.
bool has_foreign_directives(std::string_view script);

// The text after #SBATCH in each line that sbatch reads.
std::vector<std::string> directive_lines(std::string_view script);

// Divides the options of a job whose script has a node of its own.
std::vector<std::string> words_for_script(const SubmitLine& line, const std::string& partition);
std::vector<std::string> words_for_nodes(const SubmitLine& line, const std::string& scripts_node);

// What --signal asks for.
struct Warning {
  std::string signal;
  bool is_for_script = false;  // and not for its steps
  Duration lead{};
};
std::string signal_option(const SubmitLine& line);  // its value, or that of the user's default
std::optional<Warning> parse_warning(std::string_view value);
Result<> send_warning(const std::string& allocation, const Warning& warning);

// Becomes sbatch. Returns only if it fails.
Error become_submission(std::vector<std::string> words, std::span<const std::string> operands);

// The variables that say what this process's allocation has, and not which job it is.
std::map<std::string, std::string> variables_of_resources();

// Unsets those of them that another allocation may lack. The user's own begin alike, and stay.
void forget_tasks_and_memory();

// Submits a job that only writes its variables_of_resources() to that file, and ends.
Result<> submit_probe(const std::string& first, std::vector<std::string> words,
                      const std::string& output);

Result<> requeue(const std::string& allocation);

struct Broadcast {
  std::string source;
  std::string destination;
  bool replaces = false;
  bool keeps_time = false;
};
// A line of sbcast. Empty if it copies nothing, and an error that names what ferry cannot do.
Result<std::optional<Broadcast>> parse_broadcast(std::span<const std::string> words);

}  // namespace ferry::scheduler
