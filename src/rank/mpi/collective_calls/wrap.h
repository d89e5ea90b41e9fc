// Defines the MPI and PMPI names of a collective.
#pragma once

#include "rank/mpi/collective_calls/communicator.h"
#include "rank/mpi/one_sided/windows.h"

namespace ferry::rank::mpi::collective_calls {

using one_sided::find_in_library;
using one_sided::find_tool;

// MPI's error code, or nothing if the library must get the call.
using Status = std::optional<int>;

// The call has the parameter `comm`. `attempt` gives a Status, and can use `communicator`.
// NOLINTBEGIN(bugprone-macro-parentheses): the lists bring their own
#define FERRY_TRY_COLLECTIVE(arguments, attempt)        \
  Communicator* const found = Communicator::find(comm); \
  if (found == nullptr) return next arguments;          \
  Communicator& communicator = *found;                  \
  const Status status = attempt;                        \
  return status ? *status : next arguments
#define FERRY_WRAP_COLLECTIVE(name, parameters, arguments, attempt) \
  FERRY_WRAP(name, parameters, arguments, FERRY_TRY_COLLECTIVE(arguments, attempt))
// NOLINTEND(bugprone-macro-parentheses)

}  // namespace ferry::rank::mpi::collective_calls
