// Plans one common freeze of a drain: chooses between pre-copy and replay from what the moves have
// measured, starts the twins a few at a time, and says when the ranks should freeze. It times what
// the snapshots cost the job, and starts no more once the freeze would carry their bytes for less.
//
// A DrainTask makes one when its moves have ended their pre-copy, and passes its actions on.
#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <variant>

#include "protocol/drain/pace.h"
#include "protocol/drain/twin_choice.h"

namespace ferry::protocol::drain {

struct MeasureLink {  // answered by PlannerInput::link_bytes_per_second
  Rank rank = 0;      // on whose streams
  std::uint64_t bytes_max = 0;
  Duration time_max{};
};
MeasureLink measurement_for(Rank rank, std::uint64_t unsent_bytes);

struct StartTwin {  // answered by PlannerInput::twins
  Rank rank = 0;
  move::TwinPlan plan;
};
struct EndReplay {  // the move is then ready to freeze
  Rank rank = 0;
  move::ReplayLimits limits;
};
struct Explanation {  // for the log
  std::string text;
};
using PlannerAction = std::variant<MeasureLink, StartTwin, EndReplay, Explanation>;

// What the driver sees at the time of an event.
struct PlannerInput {
  std::map<Rank, move::TwinProgress> twins;     // of each move that is still under way
  std::optional<double> link_bytes_per_second;  // once a MeasureLink has been answered
  std::function<std::uint64_t()> free_memory_bytes;
  bool must_wait = false;  // other moves of the same freeze are not ready; the twins run on
  // Whether other nodes' drains let this stall begin, as in CommonStalls.
  std::function<bool(std::uint32_t stall, Instant latest)> may_stall = [](auto...) { return true; };
  Instant due = never;            // when the ranks must be gone
  Instant latest_freeze = never;  // as in Deadline
  Pace pace;
  double cpu_seconds_per_byte = 0;  // of sending; set with link_bytes_per_second
};

class Planner {
 public:
  Planner(move::Method method, RankProfiles ranks, std::uint32_t cpus, bool has_spare_cpus);

  // Returns whether the ranks may freeze, as soon as every EndReplay has taken effect.
  bool advance(const PlannerInput& input, Instant now);

  bool is_done() const { return step_ == Step::done; }
  std::vector<PlannerAction> take_actions() { return std::exchange(actions_, {}); }

 private:
  enum class Step : std::uint8_t {
    choosing,
    measuring_link,
    starting_twins,
    catching_up,
    ready,
    done
  };

  struct Twin {
    std::optional<Duration> first_lag;  // set once it runs
    Instant first_lag_at;
    std::uint64_t log_bytes = 0;
  };

  void choose(const PlannerInput& input);
  void choose_for_link(const PlannerInput& input);
  void measure_snapshots(const PlannerInput& input, Instant now);
  bool more_twins_pay() const;
  void start_next_twin(const PlannerInput& input, Instant now);
  void start_snapshots(std::uint64_t free_bytes);
  void add_twin_if_catching_up(const PlannerInput& input, Instant now);
  void await_catching_up(const PlannerInput& input, Instant now);
  void become_ready(std::string_view why);
  void end_replays(const PlannerInput& input, Instant now);

  std::string find_reason_to_stop(Rank next, const PlannerInput& input, Instant now) const;
  std::string find_lack_of_memory(Rank next, std::uint64_t free) const;
  std::uint64_t paced_rate() const;
  std::uint64_t log_bytes_for(Rank rank, std::uint64_t free_bytes) const;
  move::TwinPlan plan_for(Rank rank, std::uint64_t free_bytes) const;
  Duration copy_time(std::uint64_t bytes) const;
  Duration frozen_copy_time(const PlannerInput& input) const;
  Duration time_to_spare(const PlannerInput& input, Instant now) const;
  Instant end_of_waiting(const PlannerInput& input, Instant now) const;
  bool is_forced() const { return method_ == move::Method::replay; }
  void explain(std::string text) { actions_.emplace_back(Explanation{std::move(text)}); }

  const move::Method method_;
  const RankProfiles ranks_;       // not empty
  NodeResources node_;             // has the link's speed from starting_twins on
  Step step_ = Step::choosing;     // goes back only to measure the link with another move
  std::optional<Rank> measuring_;  // set exactly in measuring_link
  std::vector<Rank> waiting_;      // for their snapshot, in order; none is in twins_
  std::map<Rank, Twin> twins_;     // that have been started
  Instant began_ = never;          // the first event
  bool catch_up_ = false;          // the twins are expected or seen to gain on their ranks

  // Set once a twin has been started.
  Instant snapshots_began_;
  Pace before_snapshots_;
  std::size_t snapshots_measured_ = 0;
  bool are_twins_gaining_ = false;  // more than the estimate knows

  // Set from catching_up on. The largest lag was `lag_to_beat_` when the current window began.
  Instant catch_up_ends_;
  Instant window_ends_;
  Duration lag_to_beat_{};
  Pace before_window_;

  std::vector<PlannerAction> actions_;
};

}  // namespace ferry::protocol::drain
