// What a failed health command has printed.
#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace ferry::agent {

struct HealthOutput {
  // From lines such as "ferry-deadline: 118": the seconds that the node has left. The least counts.
  std::optional<Duration> deadline;
  std::string_view reason = "it gave no reason";  // the last other line
};

// A line with a bad number is an ordinary line, so that its author gets to see it.
HealthOutput parse_health_output(std::string_view text);

}  // namespace ferry::agent
