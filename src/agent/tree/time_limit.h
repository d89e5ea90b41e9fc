// How a job ends when its --timeout is over.
#pragma once

#include <fmt/format.h>

#include "protocol/job_spec.h"
#include "protocol/report.h"

namespace ferry::agent {

inline protocol::JobExit job_exit_at(const protocol::TimeLimit& limit) {
  constexpr int exit_timed_out = 110;  // as mpirun's
  return {exit_timed_out, fmt::format("the job ran out of its {:g} s", to_seconds(limit.length))};
}

}  // namespace ferry::agent
