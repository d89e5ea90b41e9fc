#include "base/log.h"

#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/fd.h"
#include "base/time.h"
#include "base/user_lines.h"

namespace ferry {
namespace {

LogSink installed_sink = nullptr;
LogLevel installed_threshold = LogLevel::off;
UserLineTaker* line_taker = nullptr;
std::atomic<pid_t> diverted_thread = 0;

bool is_debugging() {
  const char* level = std::getenv("FERRY_LOG");
  return level != nullptr && std::string_view(level) == "debug";
}

}  // namespace

void set_log_sink(LogSink sink, LogLevel threshold) {
  installed_sink = sink;
  installed_threshold = threshold;
}

bool is_logged(LogLevel level) {
  static const bool debugging = is_debugging();
  return installed_sink != nullptr ? level >= installed_threshold : debugging;
}

void write_log_line(LogLevel level, std::string_view line) {
  if (installed_sink != nullptr) return installed_sink(level, line);
  write_user_line(fmt::format("{:.4f} [{}] {}", to_seconds(unix_time()), getpid(), line));
}

void divert_user_lines(UserLineTaker* taker) {
  line_taker = taker;
  diverted_thread = taker != nullptr ? gettid() : 0;
}

void write_user_line(std::string_view line) {
  std::string text = fmt::format("ferry: {}\n", line);
  if (diverted_thread != 0 && diverted_thread == gettid()) return line_taker->take(std::move(text));
  // There is nobody to tell if standard error is gone.
  (void)write_all(STDERR_FILENO, as_bytes(text));
}

void say_and_log(LogLevel level, std::string_view line) {
  if (installed_sink != nullptr && is_logged(level)) installed_sink(level, line);
  write_user_line(line);
}

}  // namespace ferry
