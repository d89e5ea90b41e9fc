// How a rank's memory gets to its destination, and what a drain knows when it chooses that.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"

namespace ferry::protocol::move {

enum class Method : std::uint8_t {
  automatic,      // in an order only: the drain's planner chooses
  stop_and_copy,  // all of it, while the rank is frozen
  precopy,        // clean pages while the rank runs, and the others in the freeze
  replay,         // a snapshot, which a twin runs forward; the freeze sends what the twin got wrong
  waves,          // a few ranks at a time, each wave with a pre-copy and a commit of its own
};

constexpr std::array<std::string_view, 5> method_names = {"auto", "stop-and-copy", "pre-copy",
                                                          "replay", "waves"};

constexpr std::string_view name_of(Method method) {
  const auto index = static_cast<std::size_t>(method);
  return index < method_names.size() ? method_names[index] : "unknown";
}

// Measured from the start of a move to the end of its pre-copy.
struct RankProfile {
  std::uint64_t dirty_bytes = 0;     // that a freeze would have to send
  std::uint64_t snapshot_bytes = 0;  // that a snapshot would have to hold; at least dirty_bytes
  double log_bytes_per_second = 0;   // that a replay log would grow by
  double completions_per_second = 0;
  double slack = 0;  // the share of its time that it waited for messages
  double cpus_used = 0;
  std::uint64_t memory_bytes = 0;  // that the freeze would have to digest after a replay
  std::string replay_obstacle;     // why a twin cannot follow it; empty if none is known
  bool has_lane_for_twin = true;   // without one, not even --method replay may start a twin
};

struct TwinPlan {
  std::uint64_t log_bytes = 0;         // a power of two
  std::uint64_t snapshot_bytes = 0;    // as in RankProfile
  std::uint64_t buffer_bytes = 0;      // the rank stays stopped while any more than this is sent
  std::uint64_t memory_reserve = 0;    // that the buffer must leave free
  std::uint64_t bytes_per_second = 0;  // for all the node's snapshots and logs; 0: no limit
  bool has_spare_cpus = false;         // so that work beside the ranks does not slow them
};

struct TwinProgress {
  enum class Stage : std::uint8_t { none, starting, running, failed };
  Stage stage = Stage::none;  // never goes back
  Duration lag{};             // while it runs
};

// How long the freeze may wait for the sake of the twin.
struct ReplayLimits {
  Duration next_call{};  // for the rank's next MPI call, where rank and twin both stop
  Duration twin{};       // then for the twin to get there
};

}  // namespace ferry::protocol::move
