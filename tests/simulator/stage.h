// What every part of one run shares: time, chance, the tally and the trace.
#pragma once

#include <fmt/core.h>

#include <map>
#include <stdexcept>

#include "simulator/dice.h"
#include "simulator/scheduler.h"

namespace ferry::simulator {

struct Violation : std::runtime_error {
  using runtime_error::runtime_error;
};

template <class... Args>
void require(bool promise_kept, fmt::format_string<Args...> format, Args&&... args) {
  if (!promise_kept) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

// How often each thing happened, by a name that is a string literal.
using Tally = std::map<std::string_view, std::uint64_t>;

struct Stage {
  Instant now() const { return scheduler.now(); }

  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!tracing) return;
    fmt::print("{:12.6f} {}\n", to_seconds(now().time_since_epoch()),
               fmt::format(format, std::forward<Args>(args)...));
  }

  Dice dice;
  bool tracing = false;
  Tally tally;
  Scheduler scheduler;
};

}  // namespace ferry::simulator
