#pragma once

#include "image/keeper/call_filter.h"
#include "image/proc.h"

namespace ferry::image {

// Those of a thread with that status, without ferry's own. The strict mode counts as one.
inline std::uint64_t count_foreign_filters(int thread, std::string_view status) {
  if (value_after(status, "Seccomp:") == "1") return 1;
  const std::uint64_t count = leading_number(value_after(status, "Seccomp_filters:"));
  return count > 0 && keeper::CallFilter::of(thread) ? count - 1 : count;
}

}  // namespace ferry::image
