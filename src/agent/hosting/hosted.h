// What Ranks keeps for one rank. Only for its own source files.
#pragma once

#include "agent/hosting/rank_socket.h"
#include "agent/hosting/ranks.h"

namespace ferry::agent {

// A rank that has not started or has ended has only its report.
struct Ranks::Hosted {
  explicit Hosted(const protocol::RankReport& first_report) : report(first_report) {}

  protocol::RankReport report;
  std::shared_ptr<void> cpus;
  std::shared_ptr<image::Process> process;
  std::optional<RankSocket> socket;
  std::optional<std::vector<int>> held_signals;

  std::optional<net::Watch> exit_watch;  // of the first process
  Fd mpi_exit_notice;
  std::optional<net::Watch> mpi_exit_watch;
  bool has_mpi_process_ended = false;   // whatever the stage
  std::optional<net::Timer> next_look;  // at the processes that outlive the first
  Instant waits_until = never;          // for those, once the rank's output has no writer
  bool killed = false;
};

}  // namespace ferry::agent
