// Decides whether a node's pre-copies may continue, given the time by which its ranks must be gone.
//
// The pre-copies share one link, and a rank that freezes stalls the whole job. So one decision
// covers all of them.
#pragma once

#include <cstdint>
#include <span>

#include "base/time.h"

namespace ferry::protocol::move {

// The rest is for the job's messages.
constexpr double precopy_share_of_link = 0.8;

struct PrecopyState {
  Instant began;
  std::uint64_t sent_bytes = 0;
  std::uint64_t unsent_bytes = 0;  // the bytes that a freeze would have to send now
  std::uint64_t hot_bytes = 0;     // those of them that the rank has been seen to write
  double written_bytes_per_second = 0;
  double sent_bytes_per_second = 0;
};

bool has_time_to_precopy(std::span<const PrecopyState> precopies, Instant now, Instant due);

}  // namespace ferry::protocol::move
