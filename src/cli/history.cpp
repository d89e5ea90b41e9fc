// ferry history: every move, the failed ones too, and what led to it.
#include <fmt/chrono.h>

#include "cli/history/source.h"
#include "cli/subcommands.h"

namespace ferry::cli {
namespace {

struct HistoryArguments {
  HistorySource source;
  bool json = false;
  bool json_lines = false;
};

std::string phases_of(const Json& move) {
  std::string text;
  for (const auto& [phase, time] : move.at("phase_seconds").items()) {
    if (time > 0) text += fmt::format("{} {:.3f} s, ", phase, time.get<double>());
  }
  return text;
}

std::string as_text(const History& history) {
  std::string text;
  if (history.forgotten > 0) text = fmt::format("({} earlier events)\n", history.forgotten);
  for (const Json& entry : history.entries) {
    const auto time = fmt::localtime(entry.at("time").get<std::time_t>());
    text += fmt::format("{:%F %T}  {}\n", time, describe_entry(entry));
    if (entry.at("event") != "move") continue;
    const std::string cause = entry.at("cause");
    text += fmt::format("{:23}{}cause: {}\n", "", phases_of(entry), cause);
    if (const std::string warning = entry.value("warning", ""); !warning.empty())
      text += fmt::format("{:23}{}\n", "", warning);
    if (has_failed(entry)) text += fmt::format("{:23}{}\n", "", describe_next_step(entry));
  }
  return text.empty() ? "nothing has happened yet\n" : text;
}

std::string as_json(const History& history) {
  Json json = {
      {"forgotten", history.forgotten}, {"moves", Json::array()}, {"events", Json::array()}};
  for (const Json& entry : history.entries) {
    json[entry.at("event") == "move" ? "moves" : "events"].push_back(entry);
  }
  return to_line(json);
}

std::string as_json_lines(const History& history) {
  std::string text;
  for (const Json& entry : history.entries) text += to_line(entry);
  return text;
}

}  // namespace

Action declare_history(Syntax& syntax) {
  const auto options = std::make_shared<HistoryArguments>();
  options->source.declare(syntax);
  // These two are stable forms for scripts; no gain in speed. Off, since people read the table.
  // Turn on the second to save a log for --event-log. journal/history.md is on the events.
  syntax.flag("--json", options->json, "Print the moves and the other events as JSON");
  syntax.flag("--json-lines", options->json_lines, "Print them as an event log");
  return [options] {
    return options->source.print(options->json_lines ? as_json_lines
                                 : options->json     ? as_json
                                                     : as_text);
  };
}

}  // namespace ferry::cli
