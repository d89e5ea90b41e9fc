// Whether a launcher has stopped the ranks, as for Ctrl-Z, and none has continued them.
#pragma once

#include <csignal>
#include <ranges>

#include "protocol/tree/messages.h"

namespace ferry::cli {

inline bool is_suspended(const protocol::tree::Facts& facts) {
  for (const int number : std::views::reverse(facts.signals.latest)) {
    if (number == SIGSTOP || number == SIGCONT) return number == SIGSTOP && !facts.ending;
  }
  return false;
}

}  // namespace ferry::cli
