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
  Duration agent_ran{};
  std::optional<double> usual_computing;  // the share that `computed` would have with no drain
  double slowdown = 0;  // the share of its progress that the job loses by staying on this node
};

// The share of its progress that the job has lost from one Pace to a later one.
double drag_between(const Pace& before, const Pace& after);

class PaceMeter {
 public:
  // `at_rest` is from before the drain, whose own work makes the ranks wait for each other. Only
  // its waiting times count.
  void add(PaceSample sample, const PaceSample& at_rest = {});

  // The share of its time that the rank would wait with no drain.
  double usual_slack(Rank rank, double slack_in_drain) const;

  // `known_slowdown` is from before the drain, and includes causes that no clock here shows.
  Pace pace(double known_slowdown) const;

 private:
  void note_usual_pace(const PaceSample& at_rest, const PaceSample& first);

  std::map<Rank, double> usual_slack_;
  Duration queued_anyway_{};  // the mean rank, and not for the agent
  std::optional<PaceSample> last_;
  Pace sums_;                     // only its durations
  Duration held_up_by_others_{};  // than the agent and the ranks
};

}  // namespace ferry::protocol::drain
