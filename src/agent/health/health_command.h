// Runs the site's health command periodically, and drains this node when the command fails.
// It lifts its hold once the command has passed for a while.
#pragma once

#include "agent/moves/moves.h"
#include "protocol/health/recovery.h"

namespace ferry::agent {

class HealthCommand {
 public:
  HealthCommand(Context& context, Tree& tree, Moves& moves);

 private:
  void run();
  void note_success();
  void start_clock();
  void handle_result(const Result<std::string>& output);
  move::MoveOptions plan_drain(std::optional<Duration> announced) const;
  void drain(std::string_view reason, std::optional<Duration> announced);

  Context& context_;
  Tree& tree_;
  Moves& moves_;
  protocol::health::Recovery recovery_;
  net::Pending program_;
  net::Timer timer_;
  Duration running_time_{};
  Instant next_drain_;
  Instant power_off_ = never;  // as the last drain was told
  bool told_missing_ = false;
  bool is_second_try_ = false;
};

}  // namespace ferry::agent
