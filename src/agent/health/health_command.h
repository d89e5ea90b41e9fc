// Runs the site's health command periodically, and drains this node when the command fails.
#pragma once

#include "agent/moves/moves.h"

namespace ferry::agent {

class HealthCommand {
 public:
  HealthCommand(Context& context, Tree& tree, Moves& moves);

 private:
  void run();
  void start_clock();
  void handle_result(const Result<std::string>& output);
  void drain(std::string_view reason);

  Context& context_;
  Tree& tree_;
  Moves& moves_;
  net::Pending program_;
  net::Timer timer_;
  Duration running_time_{};
  Instant next_drain_;
  bool told_missing_ = false;
};

}  // namespace ferry::agent
