// What a drain's planner needs to know of a leaving rank, and the twin that it may give the rank.
#pragma once

#include "agent/moves/rank_profile.h"
#include "agent/moves/source/rank_work.h"

namespace ferry::agent {

class RankReplay {
 public:
  explicit RankReplay(RankWork& work) : work_(work) {}

  // On the rank's thread. The profile spans the time from the first reading to the latest.
  void read_counters(const net::Task& done = [] {});
  move::RankProfile profile(std::uint64_t memory_bytes) const;

  void keep_on_home_cpu(bool wanted);  // if its node is full

  void measure_link(std::uint64_t bytes_max, Duration time_max);
  std::optional<double> link_bytes_per_second() const { return link_bytes_per_second_; }
  double cpu_seconds_per_byte() const { return cpu_seconds_per_byte_; }

  void plan(const move::TwinPlan& plan);
  void start();
  void end(const move::ReplayLimits& limits);
  move::TwinProgress progress() const;

  bool needs_cpus_at_once() const { return is_measuring_ || plan_ || work_.meter->shares_cpus; }
  void add_to(move::Outcome& outcome) const;

 private:
  image::TwinOptions options() const;
  void forward_log();

  RankWork& work_;
  std::optional<RankCounters> first_counters_;
  RankCounters latest_counters_;
  std::optional<double> link_bytes_per_second_;
  double cpu_seconds_per_byte_ = 0;
  std::optional<move::TwinPlan> plan_;
  bool is_measuring_ = false;
  bool is_starting_ = false;
};

}  // namespace ferry::agent
