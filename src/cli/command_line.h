// What a subcommand sees of the parser. CLI11 is slow to compile, so only one file includes it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/log.h"
#include "base/result.h"
#include "cli/site_files.h"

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

  // For a command whose words CLI11 cannot take apart. The filter gets them first, and returns
  // those for the options above. It can ask of such an option how many values it takes.
  using ValueCount = std::function<std::optional<int>(const std::string& name)>;
  using Words = std::vector<std::string>;
  using Filter = std::function<Result<Words>(Words, const ValueCount&)>;
  void filter(Filter filter,
              const char* operands = "The program and its arguments; ':' begins another part");
  Result<Words> apply_filter(Words words) const;

  // Only for the help: an option that the filter takes.
  void describe(const std::string& names, const char* value_name, const char* help);

  void job_option(std::string& name);

  // Site files give defaults for the filter's options too, which has to read those itself.
  void add_filtered(std::string_view name) { filtered_.emplace(name); }
  std::vector<Setting> filtered_settings() const;

  // For a command that acts as another later: `found` gets what the site files give to that one.
  void follow_setting(std::string command, std::string option, std::optional<Setting>& found);
  void offer_setting(const Setting& setting, const std::set<std::string>& commands);

  bool has_option(const std::string& name) const;
  void add_setting(const Setting& setting);  // it overrides those of other files
  Result<> apply_settings();                 // to the options that the parse has not met

  // After the parse: whether that option, such as "--spares", has its value from a site file.
  bool is_from_file(const std::string& name) const { return from_files_.contains(name); }

 private:
  CLI::App& app_;
  std::set<std::string> filtered_;
  std::vector<Setting> settings_;
  std::set<std::string> from_files_;
  std::map<std::pair<std::string, std::string>, std::optional<Setting>*> followed_;
  Filter filter_;
};

// Returns the exit status. An error is printed, and gives exit_failure.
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
