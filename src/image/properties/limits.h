// Resource limits, as in ulimit(1).
#pragma once

#include <array>

#include "base/loss.h"

namespace ferry::image {

struct Limit {
  std::uint64_t soft = 0;
  std::uint64_t hard = 0;
};
using Limits = std::array<Limit, 16>;  // by resource

Result<Limits> read_limits(int pid);

// Gives a blank process all that this host allows, so that no limit hinders its rebuilding. Fails
// if that is less than `needed`.
Result<> raise_limits(int pid, const Limits& needed, const AcceptedLosses& accepted);

// Last. Where raise_limits() has let a lower hard limit pass, that one stays.
Result<> restore_limits(int pid, const Limits& limits);

}  // namespace ferry::image
