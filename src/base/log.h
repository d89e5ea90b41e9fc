// ferry's messages to the user, and its log.
//
// Any thread may log, and logging never waits for a disk. The ferry command installs the sink
// (cli/logging). A rank has none: its lines go to standard error, and only if FERRY_LOG is "debug".
// Never log a key, a permit, or a program's arguments, environment or output.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string_view>

namespace ferry {

enum class LogLevel : std::uint8_t {
  debug,     // for ferry's developers
  info,      // each step: a phase, a placement, a retry, a node that joins
  warning,   // a refusal, an abort, a timeout; the job goes on
  error,     // the job or the agent stops
  critical,  // the process aborts, so the sink waits a moment for the disk
  off,
};

using LogSink = void (*)(LogLevel level, std::string_view line);

// Call it before any other thread starts. Lines below the threshold are not even formatted.
void set_log_sink(LogSink sink, LogLevel threshold);

bool is_logged(LogLevel level);
void write_log_line(LogLevel level, std::string_view line);
void write_user_line(std::string_view line);
void say_and_log(LogLevel level, std::string_view line);

template <LogLevel level>
struct Logger {
  template <class... Args>
  void operator()(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_logged(level)) write_log_line(level, fmt::format(format, std::forward<Args>(args)...));
  }
};

// The sink adds the time and the level. Begin a line with its subject: "rank 3: ", "drain: ".
inline constexpr Logger<LogLevel::debug> log_debug;
inline constexpr Logger<LogLevel::info> log_info;
inline constexpr Logger<LogLevel::warning> log_warning;
inline constexpr Logger<LogLevel::error> log_error;

// For the user, on standard error. A log file gets the line too.
template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  say_and_log(LogLevel::info, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace ferry
