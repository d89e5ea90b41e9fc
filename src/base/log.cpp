#include "base/log.h"

#include <unistd.h>

#include <cstdlib>

#include "base/fd.h"
#include "base/time.h"

namespace ferry {

void write_log_line(std::string_view line) {
  // There is nobody to tell if standard error is gone.
  (void)write_all(STDERR_FILENO, as_bytes(fmt::format("ferry: {}\n", line)));
}

bool debug_enabled() {
  static const bool enabled = std::getenv("FERRY_DEBUG") != nullptr;
  return enabled;
}

void write_debug_line(std::string_view line) {
  write_log_line(fmt::format("{:.4f} [{}] {}", to_seconds(unix_time()), getpid(), line));
}

}  // namespace ferry
