// What a subcommand sees of the parser. CLI11 is slow to compile, so only one file includes it.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/log.h"
#include "base/result.h"

namespace CLI {
class App;
}

namespace ferry::cli {

constexpr int exit_failure = 1;
constexpr int exit_bad_usage = 2;

// A subcommand's options. The variables must outlive the parse, and keep their value unless given.
class Syntax {
 public:
  explicit Syntax(CLI::App& app) : app_(app) {}

  // `names` is as in "-l,--tag-output".
  void flag(const char* names, bool& value, const char* help);

  // For a string, uint32_t, double, an optional of one of those, or a vector of strings, which
  // takes one value each time that the option is given.
  template <class T>
  void option(const char* names, const char* value_name, T& value, const char* help);

  void choice(const char* names, std::vector<std::string> choices, std::string& value,
              const char* help);

  enum class Need : std::uint8_t { optional, required };
  void operands(const char* name, std::vector<std::string>& values, Need need, const char* help);

  // The first operand and all that follows it, whatever that looks like.
  void command(std::vector<std::string>& words);
  std::vector<std::string>* command_words() const { return command_words_; }

  void job_option(std::string& name) {
    option("--job", "NAME", name, "The job's name or id; needed only when several jobs run");
  }

 private:
  CLI::App& app_;
  std::vector<std::string>* command_words_ = nullptr;
};

// Yields the exit status. An error is said, and gives exit_failure.
using Action = std::function<Result<int>()>;

struct Subcommand {
  const char* name;
  const char* summary;
  Action (*declare)(Syntax&);  // the action owns the variables
};

int run_command_line(std::span<const Subcommand> subcommands, std::vector<std::string> arguments);

inline int give_up(int exit_status, const Error& error) {
  say_and_log(LogLevel::error, error.message);
  return exit_status;
}

}  // namespace ferry::cli
