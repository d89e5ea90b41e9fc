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
std::optional<Warning> warning_of(const SubmitLine& line);
Result<> send_warning(const std::string& allocation, const Warning& warning);

// Becomes sbatch, which reads the script from that descriptor. Returns only if it fails.
Error become_submission(std::vector<std::string> words, int script,
                        std::span<const std::string> arguments);

// The variables that say what this process's allocation has, and not which job it is.
std::map<std::string, std::string> variables_of_resources();

// Unsets those of them that another allocation may lack. The user's own begin alike, and stay.
void forget_tasks_and_memory();

// Submits a job that only writes its variables_of_resources() to that file, and ends.
Result<std::string> submit_probe(const std::string& first, std::vector<std::string> words,
                                 const std::string& output);

Result<> requeue(const std::string& allocation);

}  // namespace ferry::scheduler
