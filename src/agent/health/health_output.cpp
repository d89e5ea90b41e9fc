#include "agent/health/health_output.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"

namespace ferry::agent {
namespace {

std::optional<Duration> parse_deadline(std::string_view line) {
  constexpr double seconds_max = 1e9;
  const auto words = split(line, " \t\r");
  if (words.size() != 2 || words.front() != "ferry-deadline:") return std::nullopt;
  double seconds = 0;
  const auto [end, error] = std::from_chars(words.back().begin(), words.back().end(), seconds);
  if (error != std::errc() || end != words.back().end() || !std::isfinite(seconds))
    return std::nullopt;
  return from_seconds(std::clamp(seconds, 0.0, seconds_max));
}

}  // namespace

HealthOutput parse_health_output(std::string_view text) {
  HealthOutput output;
  for (const std::string_view line : split(text, "\n")) {
    if (const std::optional<Duration> deadline = parse_deadline(line)) {
      output.deadline = std::min(*deadline, output.deadline.value_or(*deadline));
    } else {
      output.reason = line;
    }
  }
  return output;
}

}  // namespace ferry::agent
