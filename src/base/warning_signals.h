// The signals by which a program may be asked to write a restart file.
#pragma once

#include <algorithm>
#include <array>
#include <csignal>
#include <string_view>

#include "base/result.h"

namespace ferry {

struct WarningSignal {
  std::string_view name;
  int number = 0;
};

constexpr std::array<WarningSignal, 10> warning_signals{{{"HUP", SIGHUP},
                                                         {"INT", SIGINT},
                                                         {"QUIT", SIGQUIT},
                                                         {"USR1", SIGUSR1},
                                                         {"USR2", SIGUSR2},
                                                         {"ALRM", SIGALRM},
                                                         {"TERM", SIGTERM},
                                                         {"URG", SIGURG},
                                                         {"XCPU", SIGXCPU},
                                                         {"PWR", SIGPWR}}};

inline std::string_view name_of_signal(int number) {
  const auto* const found = std::ranges::find(warning_signals, number, &WarningSignal::number);
  return found != warning_signals.end() ? found->name : "?";
}

// Takes USR1, SIGUSR1 or 10.
inline Result<int> parse_warning_signal(std::string_view option, std::string_view word) {
  std::string names;
  for (const auto [name, number] : warning_signals) {
    if (word == name || word == fmt::format("SIG{}", name) || word == std::to_string(number))
      return number;
    names += fmt::format("{}{}", names.empty() ? "" : ", ", name);
  }
  return fail("{} is '{}'; write one of {}", option, word, names);
}

}  // namespace ferry
