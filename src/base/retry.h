// For system calls whose failure would cost a rank.
#pragma once

#include <unistd.h>

#include <cerrno>

namespace ferry {

// Repeats the call after a signal. If the kernel is short of memory it repeats the call for 20 ms,
// in which the kernel reclaims some.
template <class Call>
auto retry_system_call(Call call) {
  constexpr int attempts_max = 20;
  for (int attempt = 1;; ++attempt) {
    const auto result = TEMP_FAILURE_RETRY(call());
    if (result >= 0 || (errno != ENOMEM && errno != ENOBUFS) || attempt == attempts_max)
      return result;
    usleep(1000);
  }
}

}  // namespace ferry
