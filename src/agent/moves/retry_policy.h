// What a drain is to do after an error has ended a rank's attempt.
#pragma once

#include "base/result.h"
#include "protocol/move/messages.h"

namespace ferry::agent {

enum class FailedIn : std::uint8_t {
  inspection,              // of the running or the frozen rank
  inspection_without_mpi,  // of a rank that runs the commands before or after its MPI program
  copy,                    // at the source, while the streams were whole
  stream,
  destination,
};

protocol::move::RetryPolicy retry_policy_for(const Error& error, FailedIn place);

}  // namespace ferry::agent
