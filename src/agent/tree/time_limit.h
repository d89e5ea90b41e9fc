// How a job ends when its --timeout is over.
#pragma once

#include <fmt/format.h>

#include "protocol/job_spec.h"
#include "protocol/report.h"
#include "protocol/tree/messages.h"

namespace ferry::agent {

inline protocol::JobExit job_exit_at(const protocol::TimeLimit& limit) {
  constexpr int exit_timed_out = 110;  // as mpirun's
  return {exit_timed_out, fmt::format("the job ran out of its {:g} s", to_seconds(limit.length))};
}

// From the ranks' SIGTERM to their SIGKILL.
inline Duration grace_for(const protocol::JobSpec& spec,
                          const std::optional<protocol::tree::Ending>& ending) {
  const bool is_out_of_time =
      ending && spec.time_limit && ending->job_exit.reason == job_exit_at(*spec.time_limit).reason;
  return is_out_of_time ? spec.rules.grace_at_time_limit : timeouts::rank_sigkill;
}

}  // namespace ferry::agent
