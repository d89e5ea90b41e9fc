// The ways in which mpirun, mpiexec and srun treat a running job differently. A job has the rules
// of the launcher that its line was written for. journal/launchers-rules.md has the measurements.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "base/timeouts/job.h"

namespace ferry::protocol {

// What a rank waits for once its first process has ended.
enum class RankLasts : std::uint8_t {
  no_longer,
  while_output_is_open,
  while_inherited_pipe_is_open,  // or its output; a shell's redirections leave that pipe alone
  while_any_process_runs,
};

// What becomes of the processes that a rank has not waited for.
enum class Leftovers : std::uint8_t {
  live_on,
  live_on_at_launcher,  // elsewhere they are in a step, whose end kills them
  killed,
};

// Which ends of a rank let the others run on. A rank within MPI always ends the job.
enum class LoneFailure : std::uint8_t { none, exit, exit_or_signal };

struct LauncherRules {
  RankLasts rank_lasts = RankLasts::while_output_is_open;
  Leftovers leftovers = Leftovers::live_on;
  LoneFailure before_mpi = LoneFailure::none;
  LoneFailure after_mpi = LoneFailure::none;  // besides what the rank's MPI allows
  bool has_highest_status = false;            // of the ranks that fail alone; else they are ORed
  Duration grace_at_time_limit = timeouts::rank_sigkill;  // from SIGTERM to SIGKILL
  bool passes_interrupt_on = false;  // the first SIGINT or SIGTERM, which then stops no job
  bool passes_quit_on = false;
  // How many writes the job outlasts once the reader of its output has gone. Empty for all.
  std::optional<std::uint32_t> dropped_writes_max;
  bool output_is_terminal = false;
  bool falls_back_to_tmp = false;    // a rank that cannot enter its working directory starts there
  bool all_ranks_get_input = false;  // and not only rank 0
};

}  // namespace ferry::protocol
