// ferry's own words. They go to standard error, a whole line at a time.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace ferry {

void write_log_line(std::string_view line);

// Whether FERRY_DEBUG is set in the environment.
bool debug_enabled();
void write_debug_line(std::string_view line);

// For the user.
template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
  write_log_line(fmt::format(format, std::forward<Args>(args)...));
}

// For whoever debugs ferry; stamped with the time and the process.
template <class... Args>
void debug(fmt::format_string<Args...> format, Args&&... args) {
  if (debug_enabled()) write_debug_line(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace ferry
