#include "rank/mpi/collective_calls/settings.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <string_view>

#include "rank/mpi/one_sided/windows.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

constinit std::atomic<bool> left_to_library = false;

bool chooses_algorithm(std::string_view assignment) {
  constexpr std::array prefixes{"OMPI_MCA_coll_tuned_", "OMPI_MCA_coll_sync_", "I_MPI_ADJUST_",
                                "I_MPI_TUNING", "MPIR_CVAR_COLL_SELECTION_"};
  const std::string_view name = assignment.substr(0, assignment.find('='));
  return (name.starts_with("MPI") && name.ends_with("_ALGORITHM")) ||
         std::ranges::any_of(prefixes,
                             [&](const char* prefix) { return name.starts_with(prefix); });
}

}  // namespace

void read_settings() {
  // This saves up to half a mebibyte a rank for each busy communicator. Off, since a barrier on a
  // full node then takes two to twenty times as long. Set it to compare, or to rule ferry's
  // collectives out as the cause of a fault. See journal/collectives.md.
  if (std::getenv("FERRY_LIBRARY_COLLECTIVES") != nullptr) left_to_library = true;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    if (chooses_algorithm(*entry)) left_to_library = true;
  }
}

bool is_left_to_library() {
  return left_to_library.load(std::memory_order_relaxed);
}

using one_sided::find_in_library;
using one_sided::find_tool;

FERRY_WRAP(T_cvar_write, (void* variable, const void* value), (variable, value),
           left_to_library = true;
           return next(variable, value))

}  // namespace ferry::rank::mpi::collective_calls
