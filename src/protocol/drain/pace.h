// What a drain costs the job while its ranks still run, from the clocks of the ranks and the agent.
#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "protocol/ids.h"

namespace ferry::protocol::drain {

// Each clock counts from some moment in the past.
struct PaceSample {
  struct OfRank {
    Duration queued{};         // its main thread was ready to run, and had no CPU
    Duration ran{};            // that thread had one
    Duration other_threads{};  // their CPU time
    Duration waited{};         // for messages
  };

  Instant at;
  std::map<Rank, OfRank> ranks;
  Duration agent_ran{};
  std::uint32_t cpus = 1;
};

// Since the drain's first sample.
struct Pace {
  Duration length{};
  Duration held_up{};   // the job, by ranks whose CPUs the agent had
  Duration computed{};  // by the mean rank
  double slowdown = 0;  // the share of its progress that the job loses by staying on this node
};

// The share of its progress that the job has lost from one Pace to a later one, if its ranks
// usually compute as in `usual`.
double drag_between(const Pace& before, const Pace& after, const Pace& usual);

class PaceMeter {
 public:
  void add(PaceSample sample);

  // `known_slowdown` is from before the drain, and includes causes that no clock here shows.
  Pace pace(double known_slowdown) const;

 private:
  std::optional<PaceSample> last_;
  Pace sums_;                     // without the slowdown
  Duration held_up_by_others_{};  // than the agent and the ranks
};

}  // namespace ferry::protocol::drain
