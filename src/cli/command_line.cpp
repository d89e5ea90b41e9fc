#include "cli/command_line.h"

#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>

namespace ferry::cli {
namespace {

constexpr const char* empty_value = "its value is empty; write one, or drop it";

// CLI11 would take an empty number for none, and 010 for 8. Returns the complaint, if any.
std::string make_decimal(std::string& text) {
  while (text.size() > 1 && text[0] == '0' && std::isdigit(text[1] & 0xff) != 0) text.erase(0, 1);
  return text.empty() ? empty_value : "";
}

// Yields an exit status if there is nothing more to do.
std::optional<int> parse(CLI::App& app, std::vector<std::string> arguments) {
  std::ranges::reverse(arguments);  // as CLI11 wants them
  try {
    app.parse(arguments);
    return std::nullopt;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ConversionError& error) {
    const std::string_view text = error.what();  // "Could not convert: OPTION = VALUE"
    say("{}: write a number", text.substr(text.find(' ', text.find(':')) + 1));
    return exit_bad_usage;
  } catch (const CLI::ParseError& error) {
    say("{} (see 'ferry {} --help')", error.what(), app.get_name().substr(sizeof "ferry"));
    return exit_bad_usage;
  }
}

// ferry starts these itself, for a job that has its options. A file that is spoilt meanwhile must
// not keep them from draining a node.
bool reads_site_files(std::span<const std::string> arguments) {
  const auto is_internal = [](std::string_view word) {
    return word == "--one-job" || word == "--own-jobs" || word.starts_with("--holder") ||
           word.starts_with("--turn") || word.starts_with("--borrowed");
  };
  const std::string& command = arguments.front();
  if (command == "watch" || command == "rejoin" || command == "keep") return false;
  if (arguments.size() == 2 && arguments.back() == "--help") return false;
  return std::ranges::none_of(arguments, is_internal) || command == "run" || command == "srun";
}

bool takes_option(const Subcommand& subcommand, const std::string& option) {
  CLI::App app;
  Syntax syntax(app);
  const Action action = subcommand.declare(syntax);
  return syntax.has_option(option);
}

// The commands that a setting is for. Above the sections, an option that a launch has is only the
// launch's: `timeout` and `job` mean something else to a drain.
Result<std::set<std::string>> commands_of(const Setting& setting,
                                          std::span<const Subcommand> subcommands) {
  std::set<std::string> commands;
  for (const Subcommand& subcommand : subcommands) {
    const std::string name = subcommand.name;
    const bool is_launch = name == "run" || name == "srun";
    if (!setting.command.empty() && name != setting.command &&
        !(is_launch && setting.command == "run"))
      continue;
    if (!is_launch && (commands.contains("run") || commands.contains("srun"))) break;
    if (takes_option(subcommand, setting.option)) commands.insert(name);
  }
  if (!commands.empty()) return commands;
  if (setting.command.empty())
    return fail("{}: no command has the option {}", setting.place(), setting.option);
  if (std::ranges::count(subcommands, setting.command, &Subcommand::name) == 0)
    return fail("{}: its section is [{}], which is no command", setting.place(), setting.command);
  return fail("{}: 'ferry {}' has no option {}", setting.place(), setting.command, setting.option);
}

Result<> load_settings(std::span<const Subcommand> subcommands, const std::string& command,
                       Syntax& syntax) {
  for (const Setting& setting : FERRY_TRY(read_site_files())) {
    const std::set<std::string> commands = FERRY_TRY(commands_of(setting, subcommands));
    if (commands.contains(command)) syntax.add_setting(setting);
    syntax.offer_setting(setting, commands);
  }
  return {};
}

Result<> apply_setting(CLI::Option& option, const Setting& setting) {
  const bool is_flag = option.get_items_expected_max() == 0;
  const std::optional<bool> is_on = is_switched_on(setting);
  if (is_flag && !is_on) return fail("write true or false, not '{}'", *setting.value);
  if (!is_flag && !setting.value) return fail("it needs '= {}'", option.get_option_text());
  try {
    option.add_result(is_flag ? fmt::to_string(*is_on) : *setting.value)->run_callback();
    return {};
  } catch (const CLI::ConversionError&) {
    return fail("write a number, not '{}'", *setting.value);
  } catch (const CLI::ParseError& error) {
    return fail("{}", error.what());
  }
}

int run_subcommand(std::span<const Subcommand> subcommands, const Subcommand& subcommand,
                   std::vector<std::string> arguments) {
  CLI::App app(subcommand.summary, fmt::format("ferry {}", subcommand.name));
  Syntax syntax(app);
  const Action action = subcommand.declare(syntax);
  if (reads_site_files(arguments)) {
    if (const Result<> loaded = load_settings(subcommands, subcommand.name, syntax); !loaded)
      return give_up(exit_bad_usage, loaded.error());
  }
  const Result<Syntax::Words> words = syntax.apply_filter({arguments.begin() + 1, arguments.end()});
  if (!words) return give_up(exit_bad_usage, words.error());
  if (const auto exit_status = parse(app, *words)) return *exit_status;
  if (const Result<> applied = syntax.apply_settings(); !applied)
    return give_up(exit_bad_usage, applied.error());
  const Result<int> outcome = action();
  return outcome ? *outcome : give_up(exit_failure, outcome.error());
}

// Otherwise the first socket that is opened would be mistaken for a standard stream.
void fill_closed_standard_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(number, F_GETFD) < 0) open("/dev/null", O_RDWR);
  }
}

void print_usage(std::FILE* stream, std::span<const Subcommand> subcommands) {
  fmt::print(stream, "Runs an MPI job whose ranks can move to other machines while it runs\n");
  fmt::print(stream, "Usage: ferry COMMAND [OPTIONS] | --help | --version\n\nCommands:\n");
  for (const Subcommand& subcommand : subcommands) {
    fmt::print(stream, "  {:<9}  {}\n", subcommand.name, subcommand.summary);
  }
}

}  // namespace

void Syntax::flag(const char* names, bool& value, const char* help) {
  app_.add_flag(names, value, help);
}

template <class T>
void Syntax::option(const char* names, const char* value_name, T& value, const char* help) {
  CLI::Option* option = app_.add_option(names, value, help);
  option->option_text(value_name)->allow_extra_args(false);
  if constexpr (std::is_constructible_v<T, std::uint32_t> &&
                !std::is_same_v<T, std::vector<std::string>>)
    option->transform(CLI::Validator(make_decimal, ""));
}

void Syntax::job_option(std::string& name) {
  app_.add_option("--job", name, "The job's name or id; needed only when several jobs run")
      ->option_text("NAME")
      ->check([](const std::string& text) { return text.empty() ? empty_value : ""; });
}

using Text = const char*;
template void Syntax::option(Text, Text, std::string&, Text);
template void Syntax::option(Text, Text, std::uint32_t&, Text);
template void Syntax::option(Text, Text, double&, Text);
template void Syntax::option(Text, Text, std::optional<std::string>&, Text);
template void Syntax::option(Text, Text, std::optional<std::uint32_t>&, Text);
template void Syntax::option(Text, Text, std::optional<double>&, Text);
template void Syntax::option(Text, Text, std::vector<std::string>&, Text);

void Syntax::choice(const char* names, std::vector<std::string> choices, std::string& value,
                    const char* help) {
  const std::string text = CLI::detail::join(choices, "|");
  app_.add_option(names, value, help)->option_text(text)->check(CLI::IsMember(std::move(choices)));
}

void Syntax::operands(const char* name, std::vector<std::string>& values, Need need,
                      const char* help) {
  app_.add_option(name, values, help)->required(need == Need::required);
}

void Syntax::filter(Filter filter, const char* operands) {
  filter_ = std::move(filter);
  app_.add_option("PROGRAM")->description(operands);
  app_.set_version_flag("-V,--version", "ferry " FERRY_VERSION, "Print the version and exit");
}

Result<Syntax::Words> Syntax::apply_filter(Words words) const {
  if (!filter_) return words;
  return filter_(std::move(words), [this](const std::string& name) -> std::optional<int> {
    const CLI::Option* option = app_.get_option_no_throw(name);
    if (option == nullptr) return std::nullopt;
    return option->get_items_expected_max() > 0 ? 1 : 0;
  });
}

void Syntax::describe(const std::string& names, const char* value_name, const char* help) {
  app_.add_flag(names)->description(help)->option_text(value_name);
}

void Syntax::follow_setting(std::string command, std::string option,
                            std::optional<Setting>& found) {
  followed_[{std::move(command), std::move(option)}] = &found;
}

void Syntax::offer_setting(const Setting& setting, const std::set<std::string>& commands) {
  for (const auto& [name, found] : followed_) {
    if (commands.contains(name.first) && setting.option == name.second) *found = setting;
  }
}

bool Syntax::has_option(const std::string& name) const {
  if (name == "--help" || name == "--version") return false;
  return filtered_.contains(name) || app_.get_option_no_throw(name) != nullptr;
}

// Within a file, the lines for a list add up.
void Syntax::add_setting(const Setting& setting) {
  const CLI::Option* option = app_.get_option_no_throw(setting.option);
  const bool is_list = option != nullptr && option->get_items_expected_max() > 1;
  std::erase_if(settings_, [&](const Setting& earlier) {
    return earlier.option == setting.option &&
           !(is_list && earlier.file == setting.file && earlier.line < setting.line);
  });
  settings_.push_back(setting);
}

std::vector<Setting> Syntax::filtered_settings() const {
  std::vector<Setting> settings = settings_;
  std::erase_if(settings, [&](const Setting& one) { return !filtered_.contains(one.option); });
  return settings;
}

Result<> Syntax::apply_settings() {
  for (const Setting& setting : settings_) {
    if (filtered_.contains(setting.option)) continue;
    CLI::Option& option = *app_.get_option(setting.option);
    if (option.count() > 0 && !is_from_file(setting.option)) continue;
    from_files_.insert(setting.option);
    if (const Result<> applied = apply_setting(option, setting); !applied)
      return fail("{}: {}", setting.place(), applied.error().message);
  }
  return {};
}

int run_command_line(std::span<const Subcommand> subcommands, std::vector<std::string> arguments) {
  fill_closed_standard_descriptors();
  if (arguments.size() == 2 && arguments[0] == "help") arguments = {arguments[1], "--help"};
  const std::string first = arguments.empty() ? "" : arguments[0];
  for (const Subcommand& subcommand : subcommands) {
    if (first == subcommand.name)
      return run_subcommand(subcommands, subcommand, std::move(arguments));
  }
  if (first == "--version" || first == "-V") {
    fmt::print("ferry {}\n", FERRY_VERSION);
    return 0;
  }
  const bool asked = first == "--help" || first == "-h" || first == "help";
  if (!asked && !first.empty()) say("there is no command '{}'", first);
  print_usage(asked ? stdout : stderr, subcommands);
  return asked ? 0 : exit_bad_usage;
}

}  // namespace ferry::cli
